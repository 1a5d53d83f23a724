use tercet_macros::interface;

#[interface]
struct NotTrait;

#[interface(version = 2)]
trait WithOptions {}

#[interface]
trait Generic<T> {}

#[interface]
trait WithSupertrait: Clone {}

#[interface]
trait WithAssociatedType {
    type Key;
}

fn main() {}

use tercet_macros::interface;

#[interface]
trait Borrowed {
    async fn put(&self, names: Vec<&str>);
}

#[interface]
trait Opaque {
    async fn put(&self, name: impl ToString);
}

#[interface]
trait Unnamed {
    async fn put(&self, _: u64);
}

#[interface]
trait DuplicateName {
    async fn put(&self, size: u64, _size: u64);
}

#[interface]
trait LateContext {
    async fn put(&self, size: u64, context: Context);
}

fn main() {}

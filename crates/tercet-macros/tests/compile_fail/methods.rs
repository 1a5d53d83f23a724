use tercet_macros::interface;

#[interface]
trait NotAsync {
    fn get(&self);
}

#[interface]
trait MutableReceiver {
    async fn put(&mut self);
}

#[interface]
trait GenericMethod {
    async fn put<T>(&self, value: T);
}

#[interface]
trait ReservedName {
    async fn new(&self);
}

#[interface]
trait ReturnsSelf {
    async fn fork(&self) -> Option<Self>;
}

fn main() {}

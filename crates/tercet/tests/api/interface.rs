//! Syntax that `#[tercet::interface]` accepts.

use tercet::Remote;

use crate::support::*;

/// Generated code must not depend on what these names mean in the user's module.
type Result<T> = std::result::Result<T, String>;

#[tercet::interface]
trait Unusual {
    async fn r#type(&self, r#in: u8, call: u8, context: u8, _arguments: u8) -> [u8; 4] {
        [r#in, call, context, _arguments]
    }

    async fn ready(&self) -> bool {
        false
    }

    async fn duplicate(&self, request: tercet::Context) -> Result<Option<UnusualRef>> {
        Ok(Some(UnusualRef::new(request.node(), ())))
    }

    #[cfg(any())]
    async fn disabled(&self, value: UndefinedType);
}

impl Unusual for () {}

#[tokio::test]
async fn names_do_not_conflict_with_generated_code() -> anyhow::Result<()> {
    let (_host, unusual) = host_remotely(|node| UnusualRef::new(node, ())).await;
    assert_eq!(unusual.duplicate().pipeline().r#type(1, 2, 3, 4).await?, [1, 2, 3, 4]);
    assert!(!unusual.ready().await?);
    Remote::ready(&unusual).await?;

    let methods = unusual.as_reference().describe().await?.methods;
    assert_eq!(Vec::from_iter(methods.iter().map(|method| &method.name)), ["type", "ready", "duplicate"]);
    let parameter_names = Vec::from_iter(methods[0].parameters.iter().map(|parameter| &parameter.name));
    assert_eq!(parameter_names, ["in", "call", "context", "arguments"]);
    Ok(())
}

/// Fails to compile if a handle loses an auto trait.
const _: () = {
    const fn require_thread_safety<T: Send + Sync + Unpin + 'static>() {}
    require_thread_safety::<(UnusualRef, tercet::Node, tercet::Call<std::rc::Rc<u8>>, tercet::Context)>();
    require_thread_safety::<(tercet::ByteStream, tercet::ByteWriter, tercet::Value, tercet::Revoker)>();
};

#[tercet::interface(concurrent)]
trait Rendezvous {
    async fn arrive(&self);
}

impl Rendezvous for tokio::sync::Barrier {
    async fn arrive(&self) {
        self.wait().await;
    }
}

#[tokio::test]
async fn methods_of_a_concurrent_interface_overlap() -> anyhow::Result<()> {
    let (_host, rendezvous) = host_remotely(|node| RendezvousRef::new(node, tokio::sync::Barrier::new(2))).await;
    tokio::try_join!(rendezvous.arrive(), rendezvous.arrive())?;
    Ok(())
}

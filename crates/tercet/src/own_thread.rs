//! Runs a node on a thread and a runtime of its own, and tells others when that runtime has ended.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, mpsc};
use std::task::{Context, Wake, Waker};
use std::time::{Duration, Instant};

use tokio::runtime::{self, Handle, Runtime};
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::{Node, NodeBuilder, StartError};

pub(crate) struct OwnThread {
    runtime_id: runtime::Id,
    ended: CancellationToken,
}

impl OwnThread {
    pub(crate) async fn start_node(builder: NodeBuilder) -> Result<Node, StartError> {
        let (sender, receiver) = oneshot::channel();
        let run_thread = move || match runtime::Builder::new_current_thread().enable_all().build() {
            Err(error) => _ = sender.send(Err(StartError::Thread(error))),
            Ok(runtime) => run_node(runtime, builder, sender),
        };
        std::thread::Builder::new().name("tercet-node".into()).spawn(run_thread).map_err(StartError::Thread)?;
        receiver.await.map_err(|error| StartError::Thread(io::Error::other(error)))?
    }

    /// Returns at once in a task or job of the runtime itself, which the runtime's end would wait for.
    pub(crate) async fn wait_until_ended(&self) {
        if !Handle::try_current().is_ok_and(|handle| handle.id() == self.runtime_id) {
            self.ended.cancelled().await;
        }
    }
}

fn run_node(runtime: Runtime, builder: NodeBuilder, mut sender: oneshot::Sender<Result<Node, StartError>>) {
    // A start that nobody awaits must not take a running node over.
    let start = async {
        tokio::select! {
            biased;
            () = sender.closed() => None,
            result = builder.start() => Some(result),
        }
    };
    let node = match runtime.block_on(start) {
        Some(Ok(node)) => node,
        Some(Err(error)) => return drop(sender.send(Err(error))),
        None => return,
    };
    let (supervisor, ended) = (node.supervisor().clone(), CancellationToken::new());
    _ = supervisor.own_thread.set(OwnThread { runtime_id: runtime.handle().id(), ended: ended.clone() });
    let _guard = ended.drop_guard_ref();
    _ = sender.send(Ok(node));
    runtime.block_on(async {
        supervisor.partitions[0].stopped.cancelled().await;
        // A task of this runtime may have awaited the shutdown.
        tokio::task::yield_now().await;
    });
    drop_runtime(runtime, supervisor.compute_destructor_deadline().into_std(), ended.clone());
}

/// Drops the tasks of `runtime`, and then waits for its blocking jobs, such as the last write to a `tokio::fs::File`.
/// Cancels `ended` if a job outlasts `deadline`, since it may never return.
fn drop_runtime(runtime: Runtime, deadline: Instant, ended: CancellationToken) {
    let (_end_sender, end) = mpsc::channel::<()>();
    let start_watchdog = move || {
        let watch_deadline = move || {
            let _guard = ended.drop_guard();
            _ = end.recv_timeout(deadline.saturating_duration_since(Instant::now()));
        };
        _ = std::thread::Builder::new().name("tercet-node".into()).spawn(watch_deadline);
    };
    // A runtime fires its remaining timers between those two steps. `shutdown_timeout` would refuse the jobs of destructors.
    let mut timer = Box::pin((runtime.enter(), tokio::time::sleep(Duration::MAX)).1);
    let waker = Waker::from(Arc::new(WakeOnce(parking_lot::Mutex::new(Some(start_watchdog)))));
    _ = Pin::new(&mut timer).poll(&mut Context::from_waker(&waker));
    drop(runtime);
}

struct WakeOnce<F>(parking_lot::Mutex<Option<F>>);

impl<F: FnOnce()> Wake for WakeOnce<F> {
    fn wake(self: Arc<Self>) {
        _ = self.0.lock().take().map(|callback| callback());
    }
}

//! A worker tails a log from one of three replicas, and continues on another when that one is killed.

use std::process::Stdio;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tercet::{MessageStream, Node, ReplicaSet, Uri};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

#[tercet::interface]
trait Log {
    /// Returns the lines from `first_index` on, as they are written.
    async fn tail(&self, first_index: u64) -> MessageStream<String>;
}

struct BuildLog;

impl Log for BuildLog {
    async fn tail(&self, first_index: u64) -> MessageStream<String> {
        MessageStream::from_stream(stream::iter(first_index..).then(|index| async move {
            tokio::time::sleep(Duration::from_millis(100)).await;
            Ok(format!("line {index}"))
        }))
    }
}

async fn serve_replica() -> Result<()> {
    let node = Node::bind("127.0.0.1:0").await?;
    println!("{}", node.publish("log", &LogRef::new(&node, BuildLog))?.expose());
    std::future::pending().await
}

async fn spawn_replica() -> Result<(Uri, Child)> {
    let mut command = Command::new(std::env::current_exe()?);
    let mut process = command.arg("replica").stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
    let line = BufReader::new(process.stdout.take().ok_or("the replica has no stdout")?).lines().next_line().await?;
    Ok((line.ok_or("the replica printed no URI")?.parse()?, process))
}

#[tokio::main]
async fn main() -> Result<()> {
    if std::env::args().nth(1).is_some() {
        return serve_replica().await;
    }
    let mut processes = [spawn_replica().await?, spawn_replica().await?, spawn_replica().await?];
    let node = Node::builder().start().await?;
    let logs = ReplicaSet::<LogRef>::new(&node, processes.iter().map(|(uri, _)| uri.clone()));

    let mut next_index = 0;
    while next_index < 10 {
        let replica = logs.choose_by_load().await?;
        let Ok(mut lines) = replica.reference.tail(next_index).await else { continue };
        while next_index < 10
            && let Ok(Some(line)) = lines.next_message().await
        {
            assert_eq!(line, format!("line {next_index}"));
            println!("{line} from {}", replica.id);
            next_index += 1;
            if next_index == 5 {
                let (_, process) =
                    processes.iter_mut().find(|(uri, _)| uri.node_id() == replica.id).ok_or("no replica")?;
                process.kill().await?;
            }
        }
    }
    Ok(())
}

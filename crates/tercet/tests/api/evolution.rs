//! Old and new versions of an interface, in both directions.

use anyhow::Result;
use tercet::{RejectReason, Remote};

use crate::support::*;

mod old {
    #[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)]
    pub struct Job {
        pub id: u32,
        pub name: String,
    }

    #[tercet::interface]
    pub trait Queue {
        async fn submit(&self, job: Job, _attempt: u8) -> Job {
            job
        }

        async fn count_jobs(&self) -> u64 {
            3
        }
    }

    impl Queue for () {}
}

mod new {
    use crate::support::ServiceRef;

    #[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)]
    pub struct Job {
        #[serde(default)]
        pub tags: Vec<String>,
        pub name: String,
        pub id: u64,
    }

    #[tercet::interface]
    pub trait Queue {
        async fn clear(&self) {}

        async fn submit(
            &self,
            observer: Option<ServiceRef>,
            #[serde(default)] priority: u8,
            attempt: u8,
            job: Job,
        ) -> Job {
            let name = format!("{} {:?} {attempt} {priority} {}", job.name, job.tags, observer.is_some());
            Job { tags: vec!["accepted".into()], name, id: job.id }
        }

        async fn count_jobs(&self) -> String {
            "three".into()
        }
    }

    impl Queue for () {}
}

#[tokio::test]
async fn old_caller_works_with_new_host() -> Result<()> {
    let (_host, queue) = host_remotely(|node| new::QueueRef::new(node, ())).await;
    let queue: old::QueueRef = queue.as_reference().cast();
    let job = queue.submit(old::Job { id: 7, name: "link".into() }, 2).await?;
    assert_eq!(job, old::Job { id: 7, name: "link [] 2 0 false".into() });
    assert_contains(expect_unknown(queue.count_jobs().await), "invalid type: string");
    Ok(())
}

#[tokio::test]
async fn new_caller_works_with_old_host() -> Result<()> {
    let (client, host) = (start_node().await, start_node().await);
    let queue: new::QueueRef = connect(&client, &host, &old::QueueRef::new(&host, ())).await.as_reference().cast();
    let observer = ServiceRef::new(&client, Server::default());
    let job =
        queue.submit(Some(observer), 9, 2, new::Job { tags: vec!["x".into()], name: "link".into(), id: 7 }).await?;
    assert_eq!(job, new::Job { tags: Vec::new(), name: "link".into(), id: 7 });
    assert_eq!(expect_not_executed(queue.clear().await), RejectReason::UnknownMethod { method: "clear".into() });
    // The host releases the reference in the argument that it does not know.
    wait_until(|| client.statistics().object_count == 0).await;
    Ok(())
}

//! Old and new versions of an interface, in both directions.

use anyhow::Result;
use tercet::{RejectReason, Remote, Value};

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

/// The steps of "Adding an enum variant" in `docs/operations.md`.
mod variants {
    use serde::{Deserialize, Serialize};
    use tercet::Value;

    #[derive(Debug, Serialize, Deserialize)]
    pub enum ClosedInput {
        File(String),
    }

    #[derive(Debug, Serialize, Deserialize)]
    pub enum OpenInput {
        File(String),
        #[serde(untagged)]
        Unknown(Value),
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    pub enum OtherInput {
        #[serde(other)]
        Other,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    pub enum NewInput {
        Empty,
        Link { target: String },
        File(String),
    }

    #[tercet::interface]
    pub trait Echo {
        async fn echo_closed(&self, input: ClosedInput) -> ClosedInput {
            input
        }

        async fn echo_open(&self, input: OpenInput) -> (bool, OpenInput) {
            (matches!(input, OpenInput::Unknown(_)), input)
        }

        async fn accept_other(&self, _input: OtherInput) {}
    }

    impl Echo for () {}

    pub mod new {
        use super::NewInput;

        #[tercet::interface]
        pub trait Echo {
            async fn echo_closed(&self, _input: NewInput) -> NewInput {
                NewInput::Empty
            }

            async fn echo_open(&self, _input: NewInput) -> (bool, NewInput) {
                (false, NewInput::Link { target: "a".into() })
            }

            async fn accept_other(&self, _input: NewInput) {}
        }

        impl Echo for () {}
    }
}

#[tokio::test]
async fn unknown_variant_fails_an_enum_without_a_fallback() -> Result<()> {
    use variants::*;
    let (_old_host, old_echo) = host_remotely(|node| EchoRef::new(node, ())).await;
    let echo: new::EchoRef = old_echo.as_reference().cast();
    assert_contains(expect_not_executed(echo.echo_closed(NewInput::Empty).await), "unknown variant `Empty`");
    assert_eq!(echo.echo_closed(NewInput::File("a".into())).await?, NewInput::File("a".into()));
    echo.accept_other(NewInput::Empty).await?;
    assert_contains(expect_not_executed(echo.accept_other(NewInput::File("a".into())).await), "expected unit");

    let (_new_host, new_echo) = host_remotely(|node| new::EchoRef::new(node, ())).await;
    let echo: EchoRef = new_echo.as_reference().cast();
    assert_contains(expect_unknown(echo.echo_closed(ClosedInput::File("a".into())).await), "unknown variant `Empty`");
    Ok(())
}

#[tokio::test]
async fn untagged_fallback_accepts_and_preserves_an_unknown_variant() -> Result<()> {
    use variants::*;
    let (_old_host, old_echo) = host_remotely(|node| EchoRef::new(node, ())).await;
    let echo: new::EchoRef = old_echo.as_reference().cast();
    assert_eq!(echo.echo_open(NewInput::File("a".into())).await?, (false, NewInput::File("a".into())));
    assert_eq!(echo.echo_open(NewInput::Empty).await?, (true, NewInput::Empty));
    let create_link = || NewInput::Link { target: "b".into() };
    assert_eq!(echo.echo_open(create_link()).await?, (true, create_link()));
    let mistyped = Value::from_fields([("input", Value::from_fields([("File", 7.into())]))]);
    let result = old_echo.as_reference().call_dynamic("echo_open", mistyped).await?;
    assert!(matches!(&result, Value::Array(fields) if fields[0] == true.into()), "{result:?}");
    let types = old_echo.as_reference().describe().await?.types;
    assert!(types.iter().all(|description| description.name != "OpenInput"), "{types:?}");

    let (_new_host, new_echo) = host_remotely(|node| new::EchoRef::new(node, ())).await;
    let echo: EchoRef = new_echo.as_reference().cast();
    let (_, input) = echo.echo_open(OpenInput::File("a".into())).await?;
    assert!(matches!(&input, OpenInput::Unknown(value) if value.get("Link").is_some()), "{input:?}");
    Ok(())
}

mod blobs {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    #[tercet::interface]
    pub trait Old {
        async fn read(&self, name: String) -> String;
        async fn count_reads(&self) -> u64;
    }

    impl Old for AtomicU64 {
        async fn read(&self, name: String) -> String {
            self.fetch_add(1, Relaxed);
            name
        }

        async fn count_reads(&self) -> u64 {
            self.load(Relaxed)
        }
    }

    #[tercet::interface]
    pub trait New {
        async fn read(&self, name: String, #[must_understand] offset: Option<usize>) -> String {
            name[offset.unwrap_or(0)..].into()
        }

        async fn count_reads(
            &self,
            #[must_understand]
            #[serde(rename = "since", alias = "after")]
            _start: u64,
        ) -> u64 {
            0
        }
    }

    impl New for () {}
}

#[tokio::test]
async fn old_host_does_not_execute_a_call_with_an_argument_that_must_be_understood() -> Result<()> {
    let (_host, old) = host_remotely(|node| blobs::OldRef::new(node, std::sync::atomic::AtomicU64::new(0))).await;
    let new: blobs::NewRef = old.as_reference().cast();
    assert_contains(expect_not_executed(new.read("blob".into(), Some(2)).await), "no parameter \"offset\"");
    assert_contains(expect_not_executed(new.count_reads(0).await), "no parameter \"since\"");
    assert_eq!(new.read("blob".into(), None).await?, "blob");

    let dynamic = old.as_reference().with_must_understand(["offset"]);
    let read = |offset| dynamic.call_dynamic("read", Value::from_fields([("name", "blob".into()), ("offset", offset)]));
    assert_contains(expect_not_executed(read(Value::from(2)).await), "no parameter \"offset\"");
    assert_eq!(read(Value::Null).await?, Value::from("blob"));
    assert_eq!(old.count_reads().await?, 2);
    Ok(())
}

#[tokio::test]
async fn new_host_executes_a_call_with_an_argument_that_must_be_understood() -> Result<()> {
    let (_host, new) = host_remotely(|node| blobs::NewRef::new(node, ())).await;
    assert_eq!(new.read("blob".into(), Some(2)).await?, "ob");
    let long_name = "x".repeat(100_000);
    assert_eq!(new.read(long_name.clone(), Some(1)).await?, long_name[1..]);
    assert_eq!(new.count_reads(5).await?, 0);
    let dynamic = new.as_reference().with_must_understand(["after"]);
    assert_eq!(dynamic.call_dynamic("count_reads", Value::from_fields([("after", 5.into())])).await?, Value::from(0));
    Ok(())
}

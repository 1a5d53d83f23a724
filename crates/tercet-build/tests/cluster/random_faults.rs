//! Checks the invariants of replication under load, while a seeded sequence of faults strikes the shards.
//!
//! `TERCET_SEED` selects another sequence, and `TERCET_FAULT_ROUNDS` repeats each fault that many times.

use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

use futures_util::future::join_all;
use rand::{
    Rng, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};
use rustix::process::Signal;
use tercet::Uri;
use tercet_build::{Client, Result, ShardStatus};
use tokio::{sync::watch, time::sleep};

use crate::{fixture::*, shards::*};

const SHARD_COUNT: usize = 5;
const WRITER_COUNT: usize = 3;
const KEYS_PER_WRITER: usize = 8;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Restart,
    /// The others replace the shard, which then returns.
    Pause,
    EmptyDisk,
    Rollback,
    /// The shard leaves the list while another restarts, and then joins again.
    Removal,
    /// Requests can fail meanwhile, but must get no wrong answer.
    EmptyDiskBesideOutage,
    RollbackBesideOutage,
    /// One shard is taken over while the other, which has an empty disk, catches up.
    TakeoverDuringCatchUp,
    /// Two shards leave the list, and then join again. Two random faults overlap during each change.
    FaultsDuringChanges,
    /// The list lacks two paused shards for a while.
    HalfWrittenList,
}

/// A fault of one shard in [`inject_outages`].
#[derive(Clone, Copy, Debug)]
enum Outage {
    Kill,
    Terminate,
    Pause,
    Takeover,
    EmptyDisk,
    Unmount,
}

/// What the clients have been told.
#[derive(Default)]
struct History {
    blobs: RefCell<Vec<String>>,
    /// For each key, the highest value that a write has confirmed or a lookup has returned.
    values: [Cell<u64>; WRITER_COUNT * KEYS_PER_WRITER],
    read_count: Cell<usize>,
    is_finished: Cell<bool>,
}

#[tokio::test]
async fn confirmed_files_outlast_random_faults() {
    use Fault::*;
    check_faults(&[
        Restart,
        Pause,
        EmptyDisk,
        Rollback,
        Removal,
        EmptyDiskBesideOutage,
        RollbackBesideOutage,
        TakeoverDuringCatchUp,
    ])
    .await
}

#[tokio::test]
async fn confirmed_files_outlast_pairs_of_faults_during_changes_of_the_map() {
    check_faults(&[&[Fault::FaultsDuringChanges; 3][..], &[Fault::HalfWrittenList]].concat()).await
}

async fn check_faults(faults: &[Fault]) {
    let read_variable = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let (seed, round_count) = (read_variable("TERCET_SEED", 1), read_variable("TERCET_FAULT_ROUNDS", 1));
    let (mut fixture, history) =
        (Fixture::start_shards_with_early_repair(SHARD_COUNT as u16).await, History::default());
    let (writer, list) = connect_with_list(&fixture.cluster).await;
    let (reader, mut rng) = (connect_client(&fixture.cluster).await, StdRng::seed_from_u64(seed));
    let writes = join_all((0..WRITER_COUNT).map(|index| write_files(&writer, &history, index)));
    let reads = join_all([(); 4].map(|()| read_files(&reader, &history, StdRng::from_rng(&mut rng))));
    let inject_faults = async {
        let mut faults = faults.repeat(round_count as usize);
        faults.shuffle(&mut rng);
        for fault in faults {
            inject_fault(&mut fixture, &list, fault, &mut rng).await;
        }
        history.is_finished.set(true);
    };
    tokio::join!(writes, reads, inject_faults);

    let (client, texts) = (connect_client(&fixture.cluster).await, history.blobs.take());
    println!("seed {seed}: {} blobs, {} lookups", texts.len(), history.read_count.get());
    assert!(texts.len() > 20 && history.read_count.get() > 20);
    for text in texts {
        assert!(fixture.list_blob_holders(hash_text(&text)).len() >= 2, "{text:?} has lost a copy");
        assert_eq!(client.download_bytes(hash_text(&text)).await.unwrap(), text);
    }
    for key_index in 0..history.values.len() {
        check_record(&client, &history, key_index).await.unwrap();
    }
}

async fn inject_fault(fixture: &mut Fixture, list: &watch::Sender<Vec<Uri>>, fault: Fault, rng: &mut StdRng) {
    let (uris, indices) = (load_shard_uris(&fixture.cluster), rand::seq::index::sample(rng, SHARD_COUNT, 2));
    let (index, other_index) = (indices.index(0), indices.index(1));
    let other_uris = [&uris[..index], &uris[index + 1..]].concat();
    let remaining_uris = Vec::from_iter(other_uris.iter().filter(|uri| **uri != uris[other_index]).cloned());
    let (snapshot, delay) = (fixture.create_snapshot(index), Duration::from_millis(rng.random_range(100..400)));
    println!("{fault:?} of shard {index}, with shard {other_index} and a delay of {delay:?}");
    sleep(delay).await;
    match fault {
        Fault::Restart | Fault::EmptyDisk | Fault::Rollback => {
            fixture.kill_shard(index).await;
            match fault {
                Fault::EmptyDisk => fixture.replace_data(index, None),
                Fault::Rollback => fixture.replace_data(index, Some(snapshot.path())),
                _ => {}
            }
            sleep(delay).await;
            fixture.cluster.shards[index].restart().await.unwrap();
        }
        Fault::Pause => {
            fixture.cluster.shards[index].send_signal(Signal::STOP).unwrap();
            wait_until(|| fixture.client.shard_map().active_ids().len() < SHARD_COUNT).await;
            fixture.cluster.shards[index].send_signal(Signal::CONT).unwrap();
        }
        Fault::Removal => {
            list.send_replace(other_uris.clone());
            sleep(2 * delay).await;
            restart_process(&mut fixture.cluster.shards[other_index], Signal::KILL).await;
            wait_for_repair(&other_uris).await;
            list.send_replace(uris.clone());
        }
        Fault::TakeoverDuringCatchUp => {
            fixture.kill_shard(index).await;
            fixture.replace_data(index, None);
            fixture.cluster.shards[index].restart().await.unwrap();
            for index in [other_index, index] {
                fixture.take_over_shard(index).await;
            }
        }
        Fault::EmptyDiskBesideOutage | Fault::RollbackBesideOutage => {
            join_all([index, other_index].map(|index| fixture.kill_shard(index))).await;
            fixture.replace_data(index, matches!(fault, Fault::RollbackBesideOutage).then(|| snapshot.path()));
            fixture.cluster.shards[index].restart().await.unwrap();
            sleep(3 * delay).await;
            fixture.cluster.shards[other_index].restart().await.unwrap();
        }
        Fault::FaultsDuringChanges => {
            for new_uris in [remaining_uris, uris.clone()] {
                list.send_replace(new_uris.clone());
                let is_in_map =
                    |uri: &Uri| fixture.client.shard_map().find_status(uri.node_id()) != Some(ShardStatus::Removed);
                wait_until(|| uris.iter().all(|uri| is_in_map(uri) == new_uris.contains(uri))).await;
                inject_outages(fixture, delay, rng).await;
                wait_for_repair(&new_uris).await;
            }
        }
        Fault::HalfWrittenList => {
            for (new_uris, signal) in [(remaining_uris, Signal::STOP), (uris.clone(), Signal::CONT)] {
                indices.iter().for_each(|index| fixture.cluster.shards[index].send_signal(signal).unwrap());
                list.send_replace(new_uris);
                sleep(Duration::from_secs(3) + delay).await;
            }
        }
    }
    wait_for_repair(&uris).await;
}

/// Makes two outages overlap. Only the first can destroy copies, so one of each file survives.
async fn inject_outages(fixture: &mut Fixture, duration: Duration, rng: &mut StdRng) {
    use Outage::*;
    let outages = [Kill, Terminate, Pause, Takeover, Unmount, EmptyDisk];
    let outages = [&outages[..], &outages[..outages.len() - 1]].map(|outages| *outages.choose(rng).unwrap());
    let outages = Vec::from_iter(rand::seq::index::sample(rng, SHARD_COUNT, 2).into_iter().zip(outages));
    println!("  {outages:?}");
    let locate_directories = |fixture: &Fixture, index| {
        ["shard", "unmounted"].map(|prefix| fixture.directory.path().join(format!("{prefix}-{index}")))
    };
    for &(index, outage) in &outages {
        let [directory, other_directory] = locate_directories(fixture, index);
        match outage {
            Kill | EmptyDisk => fixture.kill_shard(index).await,
            Terminate => fixture.cluster.shards[index].send_signal(Signal::TERM).unwrap(),
            Pause => fixture.cluster.shards[index].send_signal(Signal::STOP).unwrap(),
            Takeover => fixture.take_over_shard(index).await,
            Unmount => std::fs::rename(directory, other_directory).unwrap(),
        }
        if let EmptyDisk = outage {
            fixture.replace_data(index, None);
        }
    }
    for (index, outage) in outages {
        sleep(3 * duration).await;
        let [directory, other_directory] = locate_directories(fixture, index);
        match outage {
            Kill | Terminate | EmptyDisk => fixture.cluster.shards[index].restart().await.unwrap(),
            Pause => fixture.cluster.shards[index].send_signal(Signal::CONT).unwrap(),
            Takeover => {}
            Unmount => std::fs::rename(other_directory, directory).unwrap(),
        }
    }
}

/// No fault lasts as long as the retries of a request, so each must succeed.
async fn write_files(client: &Client, history: &History, writer_index: usize) {
    for value in (1..).take_while(|_| !history.is_finished.get()) {
        let text = format!("blob {writer_index} {value}");
        client.upload_bytes(hash_text(&text), text.clone().into()).await.unwrap();
        history.blobs.borrow_mut().push(text);
        let key_index = writer_index * KEYS_PER_WRITER + value as usize % KEYS_PER_WRITER;
        client.write_record(hash_text(&key_index.to_string()), value.to_string().into()).await.unwrap();
        history.values[key_index].update(|known_value| known_value.max(value));
        sleep(Duration::from_millis(10)).await;
    }
}

async fn read_files(client: &Client, history: &History, mut rng: StdRng) {
    while !history.is_finished.get() {
        // A rollback loses the latest files.
        let digests = {
            let texts = history.blobs.borrow();
            let selected_texts = texts.iter().rev().take(20).chain(texts.choose_multiple(&mut rng, 20));
            Vec::from_iter(selected_texts.map(|text| hash_text(text)))
        };
        client.confirm_blobs(&digests).await.expect("a confirmed blob is found");
        assert!(client.find_blobs(&[hash_text(&rng.random::<u64>().to_string())]).await.unwrap().is_empty());
        check_record(client, history, rng.random_range(0..history.values.len())).await.unwrap();
        history.read_count.update(|count| count + 1);
        sleep(Duration::from_millis(10)).await;
    }
}

async fn check_record(client: &Client, history: &History, key_index: usize) -> Result<()> {
    let (known_value, key) = (history.values[key_index].get(), hash_text(&key_index.to_string()));
    let value = client.read_record(key).await?.map_or(0, |record| str::from_utf8(&record).unwrap().parse().unwrap());
    assert!(value >= known_value, "key {key_index} has the value {value} after {known_value}");
    history.values[key_index].update(|known_value| known_value.max(value));
    Ok(())
}

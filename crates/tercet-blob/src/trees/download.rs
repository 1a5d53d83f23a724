//! A member's subscriptions, and its detection of parents that lag.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use rustc_hash::FxHashMap;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{interval, timeout};

use crate::content::Content;
use crate::error::flatten_result;
use crate::mesh::Member;
use crate::piece_set::PieceSet;
use crate::protocol::{BlobRef, Introduction, SourceRef, TreeEntryRef};
use crate::transfer::Receiver;
use crate::{BlobError, Blobs};

const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// A stripe lags if it has gained less than 40% of the others' mean in this many ticks.
const HISTORY_LENGTH: usize = 14;
const PROBE_TIMEOUT: Duration = Duration::from_millis(400);

struct Stripe {
    pieces: PieceSet,
    task: Option<AbortHandle>,
    /// The number of missing pieces at each tick since the last change of parent or probe.
    history: VecDeque<usize>,
}

pub(crate) async fn download_stripes(
    blobs: &Blobs,
    (blob, host_source): (&BlobRef, SourceRef),
    member: &Member,
    content: &Arc<Content>,
    stripe_count: usize,
    mut report_progress: impl FnMut(&PieceSet) -> Result<(), BlobError>,
) -> Result<(), BlobError> {
    let source = member.source().ok_or_else(|| BlobError::Refused("a member of the trees must upload".into()))?;
    let entry = blob.join_trees(blobs.config().location.clone(), source).await?;
    let piece_count = content.layout().piece_count();
    let mut stripes = Vec::from_iter((0..stripe_count).map(|stripe| {
        let mut pieces = PieceSet::empty(piece_count);
        pieces.extend((stripe..piece_count).step_by(stripe_count));
        Stripe { pieces, task: None, history: VecDeque::new() }
    }));
    let (mut parent_ids, mut peers) = (Vec::new(), FxHashMap::<usize, Introduction>::default());
    let (mut tasks, mut ticks) = (JoinSet::new(), interval(TICK_INTERVAL));
    let mut parents = entry.wait_for_parents(Vec::new(), Vec::new()).cancel_on_drop().boxed();
    loop {
        let pieces = content.pieces();
        report_progress(&pieces)?;
        if pieces.is_full() {
            return Ok(());
        }
        tokio::select! {
            result = &mut parents => {
                let result = result?;
                peers.extend(result.introductions.into_iter().map(|peer| (peer.member_id as usize, peer)));
                for (index, (stripe, parent_id)) in stripes.iter_mut().zip(&result.parent_ids).enumerate() {
                    let missing = stripe.pieces.clone().without(&content.pieces());
                    if parent_ids.get(index) == Some(parent_id) || missing.is_clear() {
                        continue;
                    }
                    let peer = parent_id.and_then(|id| peers.get(&id));
                    let receiver = Receiver::new(content.clone(), blobs.traffic().clone(), peer.map(|peer| peer.shared_depth));
                    let call = peer.map_or(&host_source, |peer| &peer.source).subscribe(missing.encode()).cancel_on_drop();
                    let (entry, parent_id) = (entry.clone(), *parent_id);
                    let task = tasks.spawn(async move {
                        let receive = async { receiver.receive_stripe(flatten_result(call.await)?, missing).await };
                        if let (Err(_), Some(id)) = (receive.await, parent_id) {
                            _ = entry.report_parent(id).await;
                        }
                    });
                    stripe.task.replace(task).inspect(|task| task.abort());
                    stripe.history.clear();
                }
                parent_ids = result.parent_ids;
                parents = entry.wait_for_parents(parent_ids.clone(), peers.keys().copied().collect()).cancel_on_drop().boxed();
            }
            Some(_) = tasks.join_next() => {}
            _ = ticks.tick() => for index in find_lagging_stripes(&mut stripes, &pieces) {
                if let Some(&Some(id)) = parent_ids.get(index) {
                    let missing = stripes[index].pieces.clone().without(&pieces);
                    tasks.spawn(probe_parent(entry.clone(), id, peers[&id].source.clone(), missing));
                }
            }
        }
    }
}

fn find_lagging_stripes(stripes: &mut [Stripe], pieces: &PieceSet) -> Vec<usize> {
    let mut gains = Vec::new();
    for (index, Stripe { pieces: own_pieces, history, .. }) in stripes.iter_mut().enumerate() {
        let missing_count = own_pieces.difference_count(pieces);
        history.push_back(missing_count);
        if history.len() > HISTORY_LENGTH
            && let Some(earlier_count) = history.pop_front()
            && missing_count > 0
        {
            gains.push((index, earlier_count - missing_count));
        }
    }
    let (total_gain, count) = (gains.iter().map(|(_, gain)| gain).sum::<usize>(), gains.len());
    gains.retain(|&(_, gain)| gain == 0 || 5 * gain * count < 2 * total_gain);
    gains.into_iter().map(|(index, _)| index).inspect(|&index| stripes[index].history.clear()).collect()
}

/// Reports the parent, unless it lacks the pieces itself.
async fn probe_parent(entry: TreeEntryRef, parent_id: usize, source: SourceRef, missing: PieceSet) {
    let answer = timeout(PROBE_TIMEOUT, source.list_pieces().cancel_on_drop()).await.ok().and_then(Result::ok);
    let available = answer.and_then(|bytes| PieceSet::decode(&bytes, missing.len()).ok());
    if available.is_none_or(|available| available.intersection_count(&missing) >= missing.count_ones(..).min(3)) {
        _ = entry.report_parent(parent_id).await;
    }
}

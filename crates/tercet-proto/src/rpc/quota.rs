//! Node-wide limits, shared along the tree of gifts.
//!
//! A node that connects through a URI has a root account. The recipient of a gift has an account
//! under its giver's, so identities that a peer invents all count against that peer. An account may
//! hold only a fixed multiple of what is still free (a dynamic threshold, as in shared-memory
//! switches): the largest branch is refused first, and some capacity remains for the others.

use std::collections::BTreeMap;

use slotmap::SlotMap;

use crate::prefetch::prefetch_value;
use crate::{Config, Limit, LimitError, NodeId};

/// For each depth, the most that an account may hold, in halves of the free capacity. Deeper gifts
/// share their giver's account.
const THRESHOLDS: [usize; 3] = [128, 4, 1];

slotmap::new_key_type! {
    pub(super) struct AccountId;
}

#[derive(Clone, Copy)]
pub(super) enum Resource {
    References,
    Bytes,
    Sessions,
}

type Usage = [usize; 3];

pub(super) struct Quotas {
    limits: [(Limit, usize); 3],
    total: Usage,
    accounts: SlotMap<AccountId, Account>,
    index: BTreeMap<(Option<AccountId>, NodeId), AccountId>,
}

struct Account {
    parent: Option<AccountId>,
    node_id: NodeId,
    depth: u8,
    /// Includes the accounts below.
    usage: Usage,
    /// The queues, sessions and accounts that name this account.
    handle_count: u32,
}

impl Quotas {
    pub fn new(config: &Config) -> Self {
        let limits = [
            (Limit::References, config.max_references),
            (Limit::BufferedBytes, config.max_buffered_bytes),
            (Limit::Sessions, config.max_sessions),
        ];
        Self { limits, total: Usage::default(), accounts: SlotMap::default(), index: BTreeMap::new() }
    }

    /// Returns a handle to the account of `node_id` for gifts from `giver`.
    pub fn open_account(&mut self, giver: Option<AccountId>, node_id: NodeId) -> AccountId {
        let depth = giver.map_or(0, |giver| self.accounts[giver].depth + 1);
        let shared =
            giver.filter(|&giver| usize::from(depth) == THRESHOLDS.len() || self.accounts[giver].node_id == node_id);
        let id = shared.or_else(|| self.index.get(&(giver, node_id)).copied()).unwrap_or_else(|| {
            let parent = giver.map(|giver| self.clone_account(giver));
            let id = self.accounts.insert(Account { parent, node_id, depth, usage: Usage::default(), handle_count: 0 });
            self.index.insert((parent, node_id), id);
            id
        });
        self.clone_account(id)
    }

    pub fn clone_account(&mut self, id: AccountId) -> AccountId {
        self.accounts[id].handle_count += 1;
        id
    }

    pub fn close_account(&mut self, mut account: Option<AccountId>) {
        while let Some(id) = account {
            let Account { parent, node_id, handle_count, .. } = &mut self.accounts[id];
            *handle_count -= 1;
            if *handle_count > 0 {
                return;
            }
            account = *parent;
            self.index.remove(&(account, *node_id));
            self.accounts.remove(id);
        }
    }

    pub fn prefetch_account(&self, account: Option<AccountId>) {
        account.inspect(|&id| prefetch_value(&self.accounts[id]));
    }

    pub fn get_total(&self, resource: Resource) -> usize {
        self.total[resource as usize]
    }

    /// Checks that `account` may hold `amount` more.
    pub fn check(&self, mut account: Option<AccountId>, resource: Resource, amount: usize) -> Result<(), LimitError> {
        let (limit, maximum) = self.limits[resource as usize];
        let requested = self.get_total(resource).saturating_add(amount);
        limit.check(requested, maximum)?;
        // Below a third of the limit, even the lowest threshold is out of reach.
        while let Some(Account { parent, depth, usage, .. }) =
            account.filter(|_| requested > maximum / 3).map(|id| &self.accounts[id])
        {
            let reserve = 2 * usage[resource as usize] / THRESHOLDS[usize::from(*depth)];
            limit.check(requested + reserve, maximum)?;
            account = *parent;
        }
        Ok(())
    }

    /// Changes an amount that `account` holds from `before` to `after`.
    pub fn update(&mut self, mut account: Option<AccountId>, resource: Resource, before: usize, after: usize) {
        let apply = |usage: &mut Usage| usage[resource as usize] = usage[resource as usize] + after - before;
        apply(&mut self.total);
        while let Some(id) = account {
            apply(&mut self.accounts[id].usage);
            account = self.accounts[id].parent;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_node_id(index: u16) -> NodeId {
        NodeId::from_bytes(std::array::from_fn(|offset| index.to_le_bytes()[offset % 2]))
    }

    #[test]
    fn admit_other_recipients_after_one_invents_identities() {
        let mut quotas = Quotas::new(&Config { max_references: 900, ..Config::default() });
        let scheduler = quotas.open_account(None, create_node_id(0));
        let hostile_worker = quotas.open_account(Some(scheduler), create_node_id(1));
        for index in 10..2000 {
            let identity = Some(quotas.open_account(Some(hostile_worker), create_node_id(index)));
            if quotas.check(identity, Resource::References, 1).is_ok() {
                quotas.update(identity, Resource::References, 0, 1);
            }
        }
        assert_eq!(quotas.get_total(Resource::References), 600);
        let worker = quotas.open_account(Some(scheduler), create_node_id(2));
        assert_eq!(quotas.check(Some(worker), Resource::References, 100), Ok(()));
    }

    #[test]
    fn bound_the_accounts_of_a_long_chain_and_free_them() {
        let mut quotas = Quotas::new(&Config::default());
        let mut account = None;
        for index in 0..100 {
            let next = quotas.open_account(account, create_node_id(index));
            quotas.close_account(account.replace(next));
        }
        assert_eq!(quotas.accounts.len(), THRESHOLDS.len());
        quotas.close_account(account);
        assert!(quotas.accounts.is_empty() && quotas.index.is_empty());
    }
}

//! What a chain of gifts allows, and who can revoke it.

use std::hash::Hash;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, Weak};

use super::classes::{StoredClasses, create_error};
use super::ids::{ExportAddress, SessionAddress};
use super::lock::lock;
use super::revocation_watch::{RevocationScope, RevocationWatch, Watches};
use crate::identity::Incarnation;
use crate::small_map::SmallMap;
use crate::traffic_class::ClassTag;
use crate::wire::wire_struct;
use crate::{ClassId, ClassSet, ClassTable, Grant, Limit, NodeId, ReferenceError, RejectReason, RevokerId, Time};

/// The intersection of the grants along a chain of gifts.
#[derive(Clone, smart_default::SmartDefault)]
pub(super) struct Rights {
    /// Absent if only the lifetime is restricted.
    restrictions: Option<Arc<Restrictions>>,
    #[default(Time::MAX)]
    pub expiry: Time,
    /// Whether any gift of the chain was made with a certificate.
    pub has_certificate: bool,
    /// The latest traffic class that was selected along the chain.
    pub class: Option<ClassId>,
    /// What the holder may select for its gifts. Results inherit it, and gifts do not.
    pub selectable_classes: ClassSet,
}

#[derive(Clone, Default)]
struct Restrictions {
    grant: Grant,
    groups: Vec<Arc<RevocationGroup>>,
}

impl Rights {
    pub fn new(grant: Grant, issued_at: Time, has_certificate: bool) -> Self {
        let expiry = grant.max_lifetime().map_or(Time::MAX, |lifetime| issued_at + lifetime);
        let is_restricted = grant.allowed_methods().is_some() || !grant.allows_onward_gifts();
        let restrictions = is_restricted.then(|| Arc::new(Restrictions { grant, groups: Vec::new() }));
        Self { restrictions, expiry, has_certificate, class: None, selectable_classes: ClassSet::EMPTY }
    }

    #[inline]
    pub fn check_method(&self, method: &str) -> Result<(), RejectReason> {
        self.restrictions.as_ref().map_or(Ok(()), |own| own.grant.check_method(method))
    }

    pub fn is_restricted(&self) -> bool {
        self.restrictions.is_some() || self.expiry < Time::MAX
    }

    pub fn allows_onward_gifts(&self) -> bool {
        self.restrictions.as_ref().is_none_or(|own| own.grant.allows_onward_gifts())
    }

    #[inline]
    pub fn get_class(&self) -> ClassId {
        self.class.unwrap_or_default()
    }

    /// Selects the current class, even if that is the default one, so that no other is inherited in its place.
    pub fn pin_class(self) -> Self {
        Self { class: Some(self.get_class()), ..self }
    }

    /// Checks that the holder of these rights may give a gift of the `selected` class.
    #[inline]
    pub fn check_selection(&self, table: &ClassTable, selected: Option<ClassId>) -> Result<(), ReferenceError> {
        let Some(class) = selected.filter(|&class| !self.selectable_classes.contains(class)) else { return Ok(()) };
        Err(create_error(table.get_name(class), table.list_names(self.selectable_classes)))
    }

    pub fn save_classes(&self, table: &ClassTable) -> StoredClasses {
        let selectable = self.selectable_classes.iter().map(|class| table.get_tag(class)).collect();
        StoredClasses { class: self.class.map_or(ClassTag::NONE, |class| table.get_tag(class)), selectable }
    }

    /// Leaves out the classes that `table` no longer has.
    pub fn restore_classes(&mut self, table: &ClassTable, stored: &StoredClasses) {
        self.class = table.find_by_tag(stored.class);
        self.selectable_classes = stored.selectable.iter().filter_map(|&tag| table.find_by_tag(tag)).collect();
    }

    /// Returns the restrictions other than the lifetime and the revokers.
    pub fn get_grant(&self) -> Grant {
        self.restrictions.as_ref().map(|own| own.grant.clone()).unwrap_or_default()
    }

    /// Returns `None` if a revoker has revoked, or could not do so at a later incarnation.
    pub fn list_open_revokers(&self) -> Option<Vec<RevokerName>> {
        let find_name =
            |group: &Arc<RevocationGroup>| lock(&group.members).as_ref().and(group.name.as_deref().copied());
        self.groups().iter().map(find_name).collect()
    }

    pub fn is_revoked(&self) -> bool {
        self.groups().iter().any(|group| lock(&group.members).is_none())
    }

    pub fn find_revocation_scope(&self) -> Option<RevocationScope> {
        (!self.groups().is_empty()).then(|| RevocationScope(self.groups().to_vec()))
    }

    pub fn add_group(&mut self, group: Arc<RevocationGroup>) {
        if !self.groups().iter().any(|other| Arc::ptr_eq(other, &group)) {
            Arc::make_mut(self.restrictions.get_or_insert_default()).groups.push(group);
        }
    }

    pub fn restrict(&mut self, other: &Self) {
        if let Some((own, other)) = self.restrictions.as_mut().zip(other.restrictions.as_ref()) {
            Arc::make_mut(own).grant = own.grant.intersect(&other.grant);
            other.groups.iter().for_each(|group| self.add_group(group.clone()));
        }
        self.restrictions = self.restrictions.take().or_else(|| other.restrictions.clone());
        self.expiry = self.expiry.min(other.expiry);
        self.has_certificate |= other.has_certificate;
        self.class = self.class.or(other.class);
    }

    /// Checks that the rights are still valid. From then on, each revocation reaches `export`.
    pub fn register(&self, export: ExportAddress, now: Time) -> Result<(), ReferenceError> {
        Limit::RevocationDepth.check(self.groups().len(), RevokerId::MAX_DEPTH)?;
        for group in self.groups() {
            lock(&group.members).as_mut().ok_or(ReferenceError::Revoked)?.insert(export, ());
        }
        if now < self.expiry { Ok(()) } else { Err(ReferenceError::GiftExpired) }
    }

    pub fn unregister(&self, export: ExportAddress) {
        for group in self.groups() {
            lock(&group.members).as_mut().map(|members| members.remove(&export));
        }
    }

    fn groups(&self) -> &[Arc<RevocationGroup>] {
        self.restrictions.as_ref().map_or(&[], |own| &own.groups)
    }
}

pub(super) type GroupMembers = SmallMap<ExportAddress, ()>;

/// The exports, in any partition, that one revoker ends; `None` once it has.
///
/// An export joins before it starts a call, so a revocation either finds it or makes it fail to join.
pub(super) struct RevocationGroup {
    members: Mutex<Option<GroupMembers>>,
    /// Changes only under the lock of `members`.
    watches: Mutex<Option<Box<Watches>>>,
    /// Present if the revoker works at later incarnations too.
    name: Option<Box<RevokerName>>,
}

impl RevocationGroup {
    /// Returns the group of a table's `entry`, after replacing one that is unused.
    pub fn open(entry: &mut Weak<Self>, name: Option<RevokerName>) -> Arc<Self> {
        entry.upgrade().unwrap_or_else(|| {
            let group = Arc::new(Self {
                members: Mutex::new(Some(GroupMembers::default())),
                watches: Mutex::default(),
                name: name.map(Box::new),
            });
            *entry = Arc::downgrade(&group);
            group
        })
    }

    /// Returns a group that has been revoked.
    pub fn create_revoked() -> Arc<Self> {
        Arc::new(Self { members: Mutex::new(None), watches: Mutex::default(), name: None })
    }

    /// Returns the members, and admits no further ones. The watches delay the confirmation of `revocation`.
    pub fn revoke(&self, revocation: &Arc<Revocation>) -> GroupMembers {
        let mut members = lock(&self.members);
        lock(&self.watches).take().into_iter().for_each(|watches| watches.deliver(revocation));
        members.take().unwrap_or_default()
    }

    /// Returns false once it has been revoked.
    pub fn add_watch(&self, watch: &Arc<RevocationWatch>) -> bool {
        lock(&self.members).as_ref().inspect(|_| lock(&self.watches).get_or_insert_default().insert(watch)).is_some()
    }
}

/// Names a revoker in every session of its giver, with every incarnation of the host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct RevokerName {
    pub giver: NodeId,
    pub incarnation: Incarnation,
    pub partition: u8,
    pub id: RevokerId,
}

wire_struct!(RevokerName { giver, incarnation, partition, id });

/// The last export that acknowledges a revocation confirms it to `issuer`.
pub(super) struct Revocation {
    pub issuer: SessionAddress,
    pub revoker: RevokerId,
    /// The state directory's log had no room for it.
    is_withheld: AtomicBool,
}

impl Revocation {
    pub fn new(issuer: SessionAddress, revoker: RevokerId) -> Arc<Self> {
        Arc::new(Self { issuer, revoker, is_withheld: false.into() })
    }

    pub fn withhold_confirmation(&self) {
        self.is_withheld.store(true, Relaxed);
    }

    pub fn may_confirm(&self) -> bool {
        !self.is_withheld.load(Relaxed)
    }
}

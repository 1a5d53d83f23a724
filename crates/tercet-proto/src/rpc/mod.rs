pub(crate) mod certificate;
pub(crate) mod event;
pub(crate) mod grant;
pub(crate) mod ids;

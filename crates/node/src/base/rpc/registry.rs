//! The table by which a node finds the code for a call's tag.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;

use super::{Call, RELAY_TAG, refuse};
use crate::codec::encode;

/// Names the part of a node that answers a call.
pub trait Served {
    type Server: Send + Sync + 'static;
}

/// A call that some module has listed with [`calls!`]. No other can be made.
pub trait Tagged: Call {
    const TAG: u8;
}

/// Gives a module's calls their tags, from a range that is the module's own, and defines its
/// `register_calls`, which the node runs as it starts.
macro_rules! calls {
    ($server:ty, $tags:expr; $($tag:literal => $call:ty,)*) => {
        $(impl $crate::rpc::Tagged for $call { const TAG: u8 = $tag; })*

        $(impl $crate::rpc::Served for $call {
            type Server = $server;
        })*

        pub fn register_calls(registry: &mut $crate::rpc::Registry, server: &std::sync::Arc<$server>) {
            registry.reserve($tags);
            $(registry.add::<$call>(server);)*
        }
    };
}
pub(crate) use calls;

type Serve = dyn for<'a> Fn(&'a [u8], Bytes) -> BoxFuture<'a, Bytes> + Send + Sync;

/// How to answer one kind of call.
pub(super) struct Kind {
    pub is_for_strangers: bool,
    pub serve: Box<Serve>,
}

/// Building one panics if two modules share a tag or two calls have the same.
#[derive(Default)]
pub struct Registry {
    ranges: Vec<Range<u8>>,
    kinds: BTreeMap<u8, Kind>,
}

impl Registry {
    /// Sets tags aside for the calls that are added next.
    pub fn reserve(&mut self, tags: Range<u8>) {
        let is_apart = |other: &Range<u8>| other.end <= tags.start || tags.end <= other.start;
        let is_special = [RELAY_TAG, convoy_replica::CALL_TAG].iter().any(|it| tags.contains(it));
        assert!(self.ranges.iter().all(is_apart) && !is_special, "some of tags {tags:?} are taken");
        self.ranges.push(tags);
    }

    pub fn add<C: Tagged>(&mut self, server: &Arc<C::Server>) {
        let server = server.clone();
        let serve: Box<Serve> = Box::new(move |call, body| serve::<C>(server.clone(), call, body));
        let kind = Kind { is_for_strangers: C::IS_FOR_STRANGERS, serve };
        self.insert(std::any::type_name::<C>(), C::TAG, kind);
    }

    fn insert(&mut self, name: &str, tag: u8, kind: Kind) {
        let is_own = self.ranges.last().is_some_and(|tags| tags.contains(&tag));
        assert!(is_own, "tag {tag} of {name} is outside its module's range");
        assert!(self.kinds.insert(tag, kind).is_none(), "tag {tag} of {name} is taken");
    }

    pub(super) fn get(&self, tag: u8) -> Option<&Kind> {
        self.kinds.get(&tag)
    }
}

fn serve<C: Call>(node: Arc<C::Server>, call: &[u8], body: Bytes) -> BoxFuture<'_, Bytes> {
    Box::pin(async move {
        match postcard::from_bytes::<C>(call) {
            Ok(call) => encode(&call.serve(&node, body).await).into(),
            Err(_) => refuse("the peer cannot read this call"),
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn register(modules: &[(Range<u8>, &[u8])]) {
        let mut registry = Registry::default();
        for (range, tags) in modules {
            registry.reserve(range.clone());
            for tag in *tags {
                let serve: Box<Serve> = Box::new(|_, body| Box::pin(async { body }));
                registry.insert("Hello", *tag, Kind { is_for_strangers: false, serve });
            }
        }
    }

    #[test]
    #[should_panic(expected = "are taken")]
    fn two_modules_cannot_share_a_tag() {
        register(&[(10..20, &[]), (19..30, &[])]);
    }

    #[test]
    #[should_panic(expected = "Hello is taken")]
    fn two_calls_cannot_share_a_tag() {
        register(&[(10..20, &[10, 10])]);
    }

    #[test]
    #[should_panic(expected = "outside its module's range")]
    fn a_call_keeps_to_its_module_s_range() {
        register(&[(10..20, &[20])]);
    }
}

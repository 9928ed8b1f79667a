//! The topic filters that the bridge wants, and those that its session must lose.
//!
//! A session keeps every filter that it ever had, and MQTT has no way to list them.

use anyhow::{Result, bail};
use rumqttc::v5::mqttbytes::v5::{Filter, RetainForwardRule};
use rumqttc::v5::mqttbytes::{QoS, valid_filter};

#[derive(clap::Args)]
#[command(next_help_heading = "Topics")]
pub struct TopicOptions {
    /// A Kafka topic, or an MQTT filter such as fleet/+/position. Repeat it for several
    #[arg(long = "topic", value_name = "FILTER", required_unless_present = "alerts_topic")]
    pub topics: Vec<String>,
    /// Remove a filter of an earlier run from the MQTT session
    #[arg(long, value_name = "FILTER")]
    pub unsubscribe: Vec<String>,
    /// Let a $share/NAME/ filter split the messages among bridges. By default each takes them all
    // It divides the load. It is off because Mosquitto goes on dealing to a dead bridge, whose share
    // ends as late. Turn it on for a broker that deals only to connected clients. See
    // journal/mqtt-bridge.md.
    #[arg(long)]
    pub share: bool,
}

/// The filter within a shared subscription, or the filter itself.
fn unshared(filter: &str) -> &str {
    let shared = filter.strip_prefix("$share/").and_then(|rest| rest.split_once('/'));
    shared.map_or(filter, |(_, filter)| filter)
}

impl TopicOptions {
    pub(crate) fn check(&self) -> Result<()> {
        let mut filters = self.topics.iter().chain(&self.unsubscribe);
        if let Some(filter) = filters.find(|filter| !valid_filter(unshared(filter))) {
            bail!("{filter:?} is not a topic filter");
        }
        if let Some(filter) = self.wanted().find(|it| self.unsubscribe.iter().any(|old| old == it))
        {
            bail!("{filter:?} is given to both --topic and --unsubscribe");
        }
        for filter in self.topics.iter().filter(|it| !self.share && unshared(it) != *it) {
            tracing::info!(
                "taking every message of {filter}, since a broker may go on dealing a share to a dead \
                bridge; --share splits them"
            );
        }
        Ok(())
    }

    pub(crate) fn wanted(&self) -> impl Iterator<Item = &str> {
        self.topics.iter().map(|filter| if self.share { filter.as_str() } else { unshared(filter) })
    }

    /// A retained message is taken once, and not again at each connection.
    pub(crate) fn subscriptions(&self) -> impl Iterator<Item = Filter> {
        self.wanted().map(|filter| Filter {
            retain_forward_rule: RetainForwardRule::OnNewSubscribe,
            ..Filter::new(filter, QoS::AtLeastOnce)
        })
    }

    /// Those named, and the other form of each shared filter.
    pub(crate) fn unwanted(&self) -> impl Iterator<Item = &str> {
        let forms = self.topics.iter().flat_map(|filter| [filter.as_str(), unshared(filter)]);
        let other_forms = forms.filter(|form| !self.wanted().any(|wanted| wanted == *form));
        other_forms.chain(self.unsubscribe.iter().map(String::as_str))
    }

    pub(crate) fn covers(&self, topic: &[u8]) -> bool {
        // Brokers give their own meanings to a first level such as `$queue`.
        let covers = |filter: &str| filter.starts_with('$') || matches(filter, topic);
        self.topics.iter().map(|filter| unshared(filter)).any(covers)
    }
}

/// The library's own function panics on a topic whose first character is not ASCII.
fn matches(filter: &str, topic: &[u8]) -> bool {
    let mut levels = topic.split(|&byte| byte == b'/');
    for wanted in filter.split('/') {
        match (wanted, levels.next()) {
            ("#", _) => return true,
            (_, Some(level)) if wanted == "+" || wanted.as_bytes() == level => {}
            _ => return false,
        }
    }
    levels.next().is_none()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn options(filter: &str, share: bool) -> TopicOptions {
        TopicOptions { topics: vec![filter.into()], unsubscribe: Vec::new(), share }
    }

    #[test]
    fn filters_cover_topics_by_level() {
        let covers = |filter, topic: &str| options(filter, false).covers(topic.as_bytes());
        assert!(covers("a/#", "a") && covers("a/#", "a/b/c") && covers("+/b", "é/b"));
        assert!(covers("$share/g/a/+", "a/b") && covers("$queue/a", "a"));
        assert!(!covers("a/+", "a") && !covers("a/+", "a/b/c") && !covers("$share/g/a", "b"));
    }

    #[test]
    fn a_shared_filter_has_one_form_in_the_session() {
        for (share, wanted, unwanted) in
            [(false, "a/#", "$share/g/a/#"), (true, "$share/g/a/#", "a/#")]
        {
            let options = options("$share/g/a/#", share);
            assert!(options.wanted().eq([wanted]) && options.unwanted().eq([unwanted]));
        }
    }
}

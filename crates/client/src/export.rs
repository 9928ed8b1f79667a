//! Reading every saved fix.

use std::time::Duration;

use convoy_core::time::{TIME_END_MS, rfc3339};
use convoy_core::{Millis, ReceivedBatch};
use convoy_service::RETAINED_FROM_HEADER;
use convoy_service::wire::export::{Decoded, Decoder};
use futures::StreamExt;
use futures::stream::{self, BoxStream, try_unfold};
use reqwest::{RequestBuilder, Response};

use crate::choice::Manner;
use crate::{Client, ClientError};

/// An export is heavy, and each is entered in the cluster's log.
const SILENCE: Duration = Duration::from_secs(3);
const MANNER: Manner = Manner::Raced { at_once: 1, silence: SILENCE };

pub struct Export {
    pub batches: BoxStream<'static, Result<ReceivedBatch, ClientError>>,
    /// If retention has cut into the window: the instant from which on it is whole, in RFC 3339.
    pub retained_from: Option<String>,
}

impl Client {
    /// Every saved fix received in `from_ms..until_ms`, once, in no particular order.
    ///
    /// The stream ends without an error only if it is whole. It cannot resume: after an error,
    /// discard what it gave and ask again.
    pub async fn export(
        &self,
        from_ms: Millis,
        until_ms: Millis,
    ) -> Result<BoxStream<'static, Result<ReceivedBatch, ClientError>>, ClientError> {
        Ok(self.export_of(None, false, from_ms, until_ms).await?.batches)
    }

    /// [`Self::export`], of one vehicle if one is given, and with the late fixes that were kept if asked.
    pub async fn export_of(
        &self,
        vehicle: Option<&str>,
        with_late: bool,
        from_ms: Millis,
        until_ms: Millis,
    ) -> Result<Export, ClientError> {
        let mut query = Vec::from_iter(vehicle.map(|id| ("vehicle", id.to_owned())));
        query.extend(with_late.then(|| ("late", "true".to_owned())));
        self.export_by(query, from_ms, until_ms).await
    }

    /// [`Self::export`] with the late fixes, and with every arrival of an alarm.
    pub async fn export_with_repeats(
        &self,
        from_ms: Millis,
        until_ms: Millis,
    ) -> Result<BoxStream<'static, Result<ReceivedBatch, ClientError>>, ClientError> {
        let query = ["late", "repeats"].map(|it| (it, "true".to_owned()));
        Ok(self.export_by(query.into(), from_ms, until_ms).await?.batches)
    }

    async fn export_by(
        &self,
        mut query: Vec<(&'static str, String)>,
        from_ms: Millis,
        until_ms: Millis,
    ) -> Result<Export, ClientError> {
        query.insert(0, ("format", "binary".to_owned()));
        query.extend((from_ms > 0).then(|| ("from", rfc3339(from_ms))));
        query.extend((until_ms < TIME_END_MS).then(|| ("until", rfc3339(until_ms.max(0)))));
        let query = &query;
        // A node answers before it has read anything, so only a batch shows that it can export.
        let begin = |node| async move {
            let build = |request: RequestBuilder, _| request.query(query);
            let request = self.begin_read(node, "/v1/export", (Duration::ZERO, SILENCE), build);
            let response = request.await?;
            let header = response.headers().get(RETAINED_FROM_HEADER);
            let retained_from = header.and_then(|it| it.to_str().ok()).map(String::from);
            Ok((next_batch((response, Decoder::default())).await?, retained_from))
        };
        let (first, retained_from) = self.fail_over(MANNER, begin).await?;
        let batches = match first {
            Some((first, rest)) => {
                stream::iter([Ok(first)]).chain(try_unfold(rest, next_batch)).boxed()
            }
            None => stream::empty().boxed(),
        };
        Ok(Export { batches, retained_from })
    }
}

type Download = (Response, Decoder);

async fn next_batch(
    (mut response, mut decoder): Download,
) -> Result<Option<(ReceivedBatch, Download)>, ClientError> {
    let url = response.url().origin().ascii_serialization();
    loop {
        match decoder.decode() {
            Ok(Decoded::Batch(batch)) => return Ok(Some((batch, (response, decoder)))),
            Ok(Decoded::End) => return Ok(None),
            Ok(Decoded::Incomplete) => {}
            Err(error) => return Err(ClientError::Unexpected { url, cause: error.to_string() }),
        }
        let Ok(Some(chunk)) = response.chunk().await else {
            let cause = "the export broke off before its end; the node's log says why";
            return Err(ClientError::unanswered(&url, cause));
        };
        decoder.push(&chunk);
    }
}

//! Connections: accepting them, TLS, timeouts and stopping.
//!
//! It speaks HTTP/1.1 only. One request at a time on a connection is what lets the budget charge all
//! to a connection, and free it by closing that. A stream of positions takes a connection over.

use std::future::poll_fn;
use std::net::SocketAddr;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use axum::Router;
use axum::extract::{ConnectInfo, FromRequestParts};
use axum::http::request::Parts;
use axum::http::{HeaderValue, Request, header};
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use http_body::{Body, Frame, SizeHint};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_io_timeout::TimeoutWriter;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use crate::bare_refusals::Explained;
use crate::budget::{CONNECTION_BYTES, Client, Crowd, Leftovers, Member, MeteredSocket, Places};
use crate::half_close::HalfClose;
use crate::limits::BODY_TIME_MAX;
use crate::short_reads::ShortReads;

/// A new connection has this long to begin its request, before a still newer one may take its place.
const IDLE_PATIENCE: Duration = Duration::from_millis(500);
const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(10);
/// From one answer to the end of the next request's headers, so it also ends idle connections.
const HEADERS_TIME_MAX: Duration = Duration::from_secs(100);
/// How long a client may take nothing of its answer.
const STALL_TIME_MAX: Duration = Duration::from_secs(300);
const HEADERS_BYTES_MAX: usize = 64 << 10;
const BUFFER_BYTES_MAX: usize = 64 << 10;
const GRACE_TIME: Duration = Duration::from_secs(3);

/// Tells a handler that waits, or streams without end, that the server is stopping.
#[derive(Clone, Default)]
pub struct Stopping(CancellationToken);

impl Stopping {
    pub async fn wait(&self) {
        self.0.cancelled().await;
    }
}

impl<S: Sync> FromRequestParts<S> for Stopping {
    type Rejection = std::convert::Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Self::Rejection> {
        Ok(parts.extensions.get().cloned().unwrap_or_default())
    }
}

pub(crate) trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}

pub(crate) type Socket = Box<dyn Duplex>;
type Protocol = Box<dyn FnOnce(Socket) -> BoxFuture<'static, ()> + Send>;

/// In an answer with the status 101: what the connection speaks from then on. That runs in the
/// connection's own task, so it stays in the budget and is waited for at a stop.
#[derive(Clone, Default)]
pub(crate) struct Takeover(Arc<Mutex<Option<Protocol>>>);

impl Takeover {
    pub fn new(protocol: impl FnOnce(Socket) -> BoxFuture<'static, ()> + Send + 'static) -> Self {
        Self(Arc::new(Mutex::new(Some(Box::new(protocol)))))
    }

    fn take(&self) -> Option<Protocol> {
        self.0.lock().take()
    }
}

/// Serves until `shutdown` ends, then gives the requests under way a few seconds to finish.
///
/// Past `connections_max`, a new connection takes the place of an idle or stuck one, or else of one
/// from the address that has most.
pub async fn serve(
    listener: TcpListener,
    router: Router,
    tls: Option<Arc<rustls::ServerConfig>>,
    connections_max: usize,
    shutdown: impl Future<Output = ()>,
) {
    let tls = tls.map(|config| {
        let mut config = Arc::unwrap_or_clone(config);
        config.alpn_protocols = vec![b"http/1.1".to_vec(), b"http/1.0".to_vec()];
        TlsAcceptor::from(Arc::new(config))
    });
    let stop = CancellationToken::new();
    let mut connections = JoinSet::new();
    let mut shutdown = pin!(shutdown);
    let bytes = connections_max * CONNECTION_BYTES;
    let places = Places::with_patience(bytes, "bytes of connections", IDLE_PATIENCE);
    let (crowd, leftovers) = (Crowd::default(), Leftovers::new(bytes));
    loop {
        let accepted = tokio::select! {
            () = &mut shutdown => break,
            Some(_) = connections.join_next() => continue,
            accepted = listener.accept() => accepted,
        };
        match accepted {
            Ok((socket, peer)) => {
                let make_room = async {
                    let room = places.room_for(CONNECTION_BYTES);
                    match places.make_room(CONNECTION_BYTES) {
                        true => room.await,
                        false => crowd.thin_until(room, IDLE_PATIENCE).await,
                    }
                };
                tokio::select! {
                    () = &mut shutdown => break,
                    () = make_room => {}
                }
                let (client, stopping) = (Arc::<Client>::default(), Stopping(stop.child_token()));
                let Ok(socket) = MeteredSocket::new(socket, client.clone(), &places) else {
                    continue;
                };
                let member = crowd.join(peer.ip());
                let connection = Connection {
                    router: router.clone(),
                    peer,
                    member,
                    leftovers: leftovers.clone(),
                    client: client.clone(),
                    stopping,
                };
                // Boxed, or each future that wraps it would keep room for a copy.
                connections.spawn(client.attend(Box::pin(connection.open(socket, tls.clone()))));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
    drop(listener);
    stop.cancel();
    let finished = async { while connections.join_next().await.is_some() {} };
    if timeout(GRACE_TIME, finished).await.is_err() {
        tracing::info!(connections = connections.len(), "closing unfinished connections");
    }
}

struct Connection {
    router: Router,
    peer: SocketAddr,
    member: Member,
    leftovers: Leftovers,
    client: Arc<Client>,
    stopping: Stopping,
}

impl Connection {
    async fn open(self, socket: MeteredSocket, tls: Option<TlsAcceptor>) {
        let mut socket = TimeoutWriter::new(socket);
        socket.set_timeout(Some(STALL_TIME_MAX));
        let socket = Box::pin(socket);
        let Some(tls) = tls else { return self.answer(socket).await };
        match timeout(HANDSHAKE_TIME_MAX, tls.accept(socket)).await {
            Ok(Ok(stream)) => self.answer(stream).await,
            Ok(Err(error)) => tracing::debug!(peer = %self.peer, %error, "tls handshake failed"),
            Err(_) => tracing::debug!(peer = %self.peer, "tls handshake timed out"),
        }
    }

    async fn answer(self, stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static) {
        let Self { router, peer, member, leftovers, client, stopping } = self;
        let (member, client, takeover) = (&member, &client, &Takeover::default());
        let answer_bytes = &AtomicU64::new(0);
        let router = TowerToHyperService::new(router);
        let service = service_fn(|mut request: Request<Incoming>| {
            request.extensions_mut().insert(ConnectInfo(peer));
            request.extensions_mut().insert(stopping.clone());
            let on_its_way = !request.headers().contains_key(header::EXPECT);
            client.note_request(crate::ingest::is_upload(request.uri().path()));
            answer_bytes.store(0, Ordering::Relaxed);
            let linger =
                |body| LingeringBody { unread: Some(body), on_its_way, client: client.clone() };
            let (answer, turn) = (router.call(request.map(linger)), NodesTurn(client.clone()));
            answer.map_ok(move |mut response| {
                if let Some(asked) = response.extensions().get::<Takeover>() {
                    *takeover.0.lock() = asked.take();
                    client.note_stream();
                } else if member.must_give_way() || client.is_dropped() {
                    let close = HeaderValue::from_static("close");
                    response.headers_mut().insert(header::CONNECTION, close);
                }
                answer_bytes.store(response.body().size_hint().lower(), Ordering::Relaxed);
                // Unlike `map_frame`, this keeps the body's length known.
                response.map(|body| {
                    body.map_err(move |error| {
                        let _lasts_as_long_as_the_body = &turn;
                        error
                    })
                })
            })
        });
        let mut connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(HEADERS_TIME_MAX)
            .max_header_size(HEADERS_BYTES_MAX)
            .max_buf_size(BUFFER_BYTES_MAX)
            .serve_connection(
                TokioIo::new(HalfClose::new(ShortReads(Explained::new(stream)), client.clone())),
                service,
            );
        let ended = tokio::select! {
            biased;
            () = client.dropped() => {
                if client.is_owed_statuses() && !leftovers.admit(answer_bytes.load(Ordering::Relaxed)) {
                    return;
                }
                if give_statuses(client, &mut connection).await && client.is_idle() {
                    let stream = connection.into_parts().io.into_inner();
                    client.clone().discarding(turn_away(stream)).await;
                }
                return;
            }
            () = stopping.wait() => {
                Pin::new(&mut connection).graceful_shutdown();
                (&mut connection).await
            }
            ended = &mut connection => ended,
        };
        if let Err(error) = ended {
            return tracing::debug!(%peer, %error, "connection broke");
        }
        let Some(protocol) = takeover.take() else { return };
        let parts = connection.into_parts();
        let (inlet, outlet) = tokio::io::split(parts.io.into_inner());
        let socket = tokio::io::join(std::io::Cursor::new(parts.read_buf).chain(inlet), outlet);
        let gives_way = async {
            while !member.must_give_way() {
                tokio::time::sleep(IDLE_PATIENCE).await;
            }
        };
        tokio::select! {
            biased;
            () = protocol(Box::new(socket)) => {}
            () = gives_way => {}
        }
    }
}

/// Writes the answer that a dropped sender of positions is owed, without waiting for the sender.
/// Says whether the connection is still open.
///
/// A sender that is only slow looks just like a stuck one, and some of its rows may have been saved.
async fn give_statuses(client: &Client, connection: &mut (impl Future + Unpin)) -> bool {
    if !client.is_owed_statuses() {
        return true;
    }
    client.hurry();
    poll_fn(|context| match connection.poll_unpin(context) {
        Poll::Ready(_) => Poll::Ready(false),
        Poll::Pending if client.is_owed_statuses() => Poll::Pending,
        Poll::Pending => Poll::Ready(true),
    })
    .await
}

/// Closes an idle connection, in the stages of RFC 9112, section 9.6.
///
/// Its client may be sending a request just now, and could not tell a bare close from a crash. So
/// that request is refused in advance. A client that has sent none just drops the connection.
async fn turn_away(mut stream: impl AsyncRead + AsyncWrite + Unpin) -> std::io::Result<u64> {
    let body =
        r#"{"error":"this node is short of connections; connect again","code":"overloaded"}"#;
    let answer = format!(
        "HTTP/1.1 429 Too Many Requests\r\nconnection: close\r\nretry-after: 1\r\n\
         content-type: application/json\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    );
    stream.write_all(answer.as_bytes()).await?;
    stream.shutdown().await?;
    tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
}

/// Lasts from a request's headers until the last piece of its answer has been made.
struct NodesTurn(Arc<Client>);

impl Drop for NodesTurn {
    fn drop(&mut self) {
        self.0.note_answered();
    }
}

/// A request's body, whose rest is read and discarded if the handler answers without it.
///
/// Closing a socket with unread data resets it, and a client that writes its whole request before
/// it reads would see a broken pipe in place of the 413 or 429. The body gets as long as any other:
/// the answer has left the connection open, so closing it early would lose the client's next request.
struct LingeringBody {
    unread: Option<Incoming>,
    /// False while the client waits for `100 Continue`.
    on_its_way: bool,
    client: Arc<Client>,
}

impl Body for LingeringBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        self.on_its_way = true;
        let Some(body) = &mut self.unread else { return Poll::Ready(None) };
        let frame = Pin::new(body).poll_frame(context);
        self.client.note_body(frame.is_ready());
        let frame = std::task::ready!(frame);
        if !matches!(frame, Some(Ok(_))) {
            self.unread = None;
        }
        Poll::Ready(frame)
    }

    fn size_hint(&self) -> SizeHint {
        self.unread.as_ref().map_or(SizeHint::with_exact(0), Body::size_hint)
    }
}

impl Drop for LingeringBody {
    fn drop(&mut self) {
        let unread = self.unread.take().filter(|body| self.on_its_way && !body.is_end_stream());
        if let (Some(mut body), Ok(runtime)) = (unread, tokio::runtime::Handle::try_current()) {
            let client = self.client.clone();
            let discard = async move {
                while let Some(Ok(_)) = body.frame().await {
                    client.note_discarded();
                }
            };
            runtime.spawn(self.client.clone().discarding(timeout(BODY_TIME_MAX, discard)));
        }
    }
}

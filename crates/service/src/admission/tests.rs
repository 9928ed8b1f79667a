//! Gateways with their windows, before one shard that saves its requests in turn.

use tokio::time::{sleep, sleep_until};

use super::window::FLIGHT;
use super::*;

const GATEWAYS: usize = 10;
const REQUEST_FIXES: usize = 1_000;
const ROUND_TRIP: Duration = Duration::from_millis(30);
const SECOND: Duration = Duration::from_secs(1);
const FAR: Duration = Duration::MAX;

struct Model {
    gateways: Vec<Admission>,
    shard: Mutex<Shard>,
    seen: Mutex<Seen>,
}

struct Shard {
    fixes_per_s: usize,
    free_at: Instant,
}

#[derive(Clone, Copy)]
struct Sender {
    name: &'static str,
    source: Source<'static>,
    fixes_per_s: usize,
    request_fixes: usize,
    timeout: Duration,
}

#[derive(Debug, Default)]
struct Seen {
    /// And answered before the sender's timeout.
    saved: usize,
    saved_of: BTreeMap<&'static str, usize>,
    refused_unread: usize,
    refused_read: usize,
    flight_max: Duration,
}

fn sender(name: &'static str, fixes_per_s: usize) -> Sender {
    let source = Source { token: name, host: 0 };
    Sender { name, source, fixes_per_s, request_fixes: REQUEST_FIXES, timeout: 60 * SECOND }
}

fn admission(fixes_per_s_min: usize) -> Admission {
    Admission::new(Bounds { fixes_per_s_min, fixes_max: usize::MAX })
}

impl Model {
    fn new(fixes_per_s: usize) -> Arc<Self> {
        Arc::new(Self {
            gateways: (0..GATEWAYS).map(|_| admission(4 * REQUEST_FIXES)).collect(),
            shard: Mutex::new(Shard { fixes_per_s, free_at: Instant::now() }),
            seen: Mutex::default(),
        })
    }

    async fn save(&self, fixes: usize) {
        let done = {
            let mut shard = self.shard.lock();
            let work = Duration::from_secs(fixes as u64) / shard.fixes_per_s as u32;
            shard.free_at = shard.free_at.max(Instant::now()) + work;
            shard.free_at
        };
        sleep_until(done + ROUND_TRIP).await;
    }

    /// Sends a request until it is saved, and says whether that was before the close of its fixes.
    async fn insist(self: Arc<Self>, mut gateway: usize, close: Instant) -> bool {
        while Instant::now() < close {
            gateway = (gateway + 1) % GATEWAYS;
            if let Ok(ticket) = self.gateways[gateway].admit(Source::default(), REQUEST_FIXES).await
                && ticket.take_turn(REQUEST_FIXES, close - Instant::now()).await.is_ok()
            {
                self.save(REQUEST_FIXES).await;
                return Instant::now() < close;
            }
            sleep(SECOND).await;
        }
        false
    }

    async fn request(self: Arc<Self>, sender: Sender, gateway: usize) {
        let (admission, fixes) = (&self.gateways[gateway], sender.request_fixes);
        let gives_up = Instant::now() + sender.timeout;
        let Ok(ticket) = admission.admit(sender.source, fixes).await else {
            return self.seen.lock().refused_unread += fixes;
        };
        match tokio::time::timeout_at(gives_up, ticket.take_turn(fixes, FAR)).await {
            Ok(Ok(())) => {}
            Ok(Err(_)) => return self.seen.lock().refused_read += fixes,
            Err(_) => return admission.note_hang_up(),
        }
        let sent = Instant::now();
        self.save(fixes).await;
        if Instant::now() > gives_up {
            return admission.note_hang_up();
        }
        let mut seen = self.seen.lock();
        seen.saved += fixes;
        *seen.saved_of.entry(sender.name).or_default() += fixes;
        seen.flight_max = seen.flight_max.max(sent.elapsed());
    }

    /// Offers a load, whatever the answers, and tells what happened meanwhile.
    async fn offer(self: &Arc<Self>, fixes_per_s: usize, seconds: usize) -> Seen {
        self.offer_of(&[sender("", fixes_per_s)], seconds).await
    }

    async fn offer_of(self: &Arc<Self>, senders: &[Sender], seconds: usize) -> Seen {
        for _ in 0..10 * seconds {
            for sender in senders {
                for request in 0..sender.fixes_per_s / sender.request_fixes / 10 {
                    tokio::spawn(self.clone().request(*sender, request % GATEWAYS));
                }
            }
            sleep(Duration::from_millis(100)).await;
        }
        std::mem::take(&mut self.seen.lock())
    }

    fn pause_for(&self, span: Duration) {
        self.gateways.iter().for_each(|admission| admission.pause_for(span));
    }
}

#[tokio::test(start_paused = true)]
async fn overload_is_saved_at_the_clusters_pace_and_the_rest_refused_unread() {
    for times in [2, 10] {
        let model = Model::new(200_000);
        model.offer(100_000, 5).await;
        assert!(model.offer(times * 200_000, 5).await.flight_max < 2 * FLIGHT);
        for _ in 0..20 {
            let second = model.offer(times * 200_000, 1).await;
            assert!(second.saved >= 195_000 && second.flight_max < 2 * FLIGHT, "{second:?}");
            assert!(second.refused_read == 0 && second.refused_unread > 0, "{second:?}");
        }
        model.offer(100_000, 5).await;
        let after = model.offer(100_000, 1).await;
        assert!(after.refused_unread == 0 && after.flight_max < 3 * ROUND_TRIP, "{after:?}");
    }
}

/// With no regard to senders, each would get 9% of what it offers.
#[tokio::test(start_paused = true)]
async fn a_flood_does_not_shut_out_other_tokens_or_other_hosts_with_its_token() {
    let tokens = [sender("modest", 100_000), sender("eager", 600_000), sender("flood", 6_000_000)];
    let mut hosts = tokens;
    (0..).zip(&mut hosts).for_each(|(host, sender)| sender.source = Source { token: "", host });
    for senders in [tokens, hosts] {
        let model = Model::new(600_000);
        model.offer_of(&senders, 10).await;
        let seen = model.offer_of(&senders, 10).await;
        assert!(seen.saved >= 5_900_000 && seen.refused_read < seen.saved / 50, "{seen:?}");
        assert!(seen.saved_of["modest"] >= 990_000, "{seen:?}");
        assert!(seen.saved_of["eager"] >= seen.saved / 3, "{seen:?}");
        sleep(3 * READY_WAIT_MAX).await;
        assert!(model.gateways.iter().all(Admission::is_idle));
    }
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_large_bodies_does_not_shut_out_small_ones_from_its_host() {
    let flood = sender("flood", 2_000_000);
    let senders = [Sender { name: "small", fixes_per_s: 5_000, request_fixes: 50, ..flood }, flood];
    let model = Model::new(200_000);
    model.offer_of(&senders, 5).await;
    let seen = model.offer_of(&senders, 10).await;
    assert!(seen.saved_of["small"] >= 49_000, "{seen:?}");
}

#[tokio::test(start_paused = true)]
async fn senders_that_hang_up_after_a_second_still_get_the_clusters_capacity() {
    let (model, storm) =
        (Model::new(400_000), [Sender { timeout: SECOND, ..sender("", 2_000_000) }]);
    model.offer_of(&storm, 5).await;
    let seen = model.offer_of(&storm, 30).await;
    assert!(seen.saved >= 30 * 400_000 * 9 / 10, "{seen:?}");
}

#[tokio::test(start_paused = true)]
async fn the_window_narrows_and_widens_with_the_clusters_speed() {
    let model = Model::new(400_000);
    for fixes_per_s in [400_000, 100_000, 800_000] {
        model.shard.lock().fixes_per_s = fixes_per_s;
        model.offer(1_000_000, 10).await;
        let second = model.offer(1_000_000, 1).await;
        assert!(second.saved >= fixes_per_s * 19 / 20, "{second:?}");
        assert!(second.flight_max < 2 * FLIGHT, "{second:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_cold_start_a_failover_and_a_short_pause_cost_no_refusal() {
    let model = Model::new(2_000_000);
    let cold = model.offer(1_000_000, 5).await;
    model.shard.lock().free_at = Instant::now() + SECOND;
    let failover = model.offer(1_000_000, 5).await;
    model.pause_for(Duration::from_millis(600));
    let pause = model.offer(1_000_000, 5).await;
    for seen in [cold, failover, pause] {
        assert_eq!(seen.refused_unread + seen.refused_read, 0, "{seen:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_window_is_as_wide_after_a_pause() {
    let admission = admission(2);
    let ticket = admission.admit(Source::default(), 1).await.unwrap();
    ticket.take_turn(800_000, FAR).await.unwrap();
    drop(ticket);
    let width = || admission.0.lock().window.worth(FLIGHT);
    assert_eq!(width(), 200_000);
    admission.pause_for(5 * SECOND);
    sleep(4 * SECOND).await;
    admission.pause_for(Duration::ZERO);
    assert_eq!(width(), 200_000);
}

#[tokio::test(start_paused = true)]
async fn a_paused_window_refuses_and_opens_by_itself() {
    let model = Model::new(200_000);
    model.pause_for(4 * SECOND);
    let paused = model.offer(100_000, 3).await;
    assert!(paused.saved <= GATEWAYS * REQUEST_FIXES && paused.refused_unread > 0, "{paused:?}");
    model.offer(100_000, 3).await;
    assert!(model.offer(100_000, 1).await.saved >= 100_000);
}

#[test]
fn nothing_passes_in_the_first_half_second_of_a_pause() {
    let now = Instant::now();
    let mut window = Window::new(Bounds { fixes_per_s_min: 1_000, fixes_max: 1_000 }, now);
    window.pause(now + 8 * SECOND, now);
    let id = window.arrive(Source::default(), 1);
    assert_eq!(window.grant(now), Some(id), "it may be read");
    window.ready(id, 1, SECOND, now);
    let sent = [0, 250, 499, 500].map(|ms| window.grant(now + Duration::from_millis(ms)));
    assert_eq!(sent, [None, None, None, Some(id)]);
}

#[test]
fn a_pause_holds_no_request_whose_close_is_at_hand() {
    let now = Instant::now();
    let mut window = Window::new(Bounds { fixes_per_s_min: 1_000, fixes_max: 1_000 }, now);
    window.pause(now + 8 * SECOND, now);
    let [_far, near] = [FAR, FLIGHT / 2]
        .map(|left| {
            let id = window.arrive(Source::default(), 10);
            assert_eq!(window.grant(now), Some(id), "it may be read");
            (id, left)
        })
        .map(|(id, left)| {
            window.ready(id, 10, left, now);
            id
        });
    assert_eq!([window.grant(now), window.grant(now)], [Some(near), None]);
}

#[tokio::test(start_paused = true)]
async fn a_light_load_goes_on_through_a_pause() {
    let model = Model::new(200_000);
    model.pause_for(8 * SECOND);
    let seen = model.offer_of(&[Sender { request_fixes: 1, ..sender("", 10) }], 7).await;
    assert!(seen.saved >= 68 && seen.refused_unread + seen.refused_read == 0, "{seen:?}");
}

/// As when the parsers get no processor.
#[tokio::test(start_paused = true)]
async fn bodies_that_are_not_parsed_keep_newcomers_unread_and_the_wait_is_bounded() {
    let (admission, came) = (admission(1_000), Instant::now());
    let unparsed = admission.admit(Source::default(), 1_500).await.unwrap();
    let refusal = admission.admit(Source::default(), 1).await.err();
    assert!(matches!(refusal, Some(ServiceError::Overloaded(_))));
    assert_eq!(came.elapsed(), UNREAD_WAIT_MAX);
    drop(unparsed);
    assert!(admission.admit(Source::default(), 1).await.is_ok());
    assert_eq!(came.elapsed(), UNREAD_WAIT_MAX);
}

#[test]
fn the_nearest_close_is_sent_first_and_far_ones_in_their_order() {
    let now = Instant::now();
    let mut window = Window::new(Bounds { fixes_per_s_min: 1_000, fixes_max: 1_000 }, now);
    window.pause(now + SECOND, now);
    let ids = [50, 20, 3, 1].map(|left_s| {
        let id = window.arrive(Source::default(), 10);
        assert_eq!(window.grant(now), Some(id));
        window.ready(id, 10, left_s * SECOND, now);
        id
    });
    let sent = Vec::from_iter(std::iter::from_fn(|| window.grant(now + SECOND)));
    assert_eq!(sent, [ids[3], ids[2], ids[0], ids[1]]);
}

#[tokio::test(start_paused = true)]
async fn no_pace_widens_the_window_past_its_cap() {
    let admission = Admission::new(Bounds { fixes_per_s_min: 1 << 30, fixes_max: 1_000 });
    let _held = admission.admit(Source::default(), 1_000).await.unwrap();
    assert!(admission.admit(Source::default(), 1).await.is_err());
}

/// While memory is full, a token makes so many requests at once, each second. Gives how many of
/// them were read, and how many were served.
async fn offer_while_full(
    admission: &Admission,
    (requests, guess, fixes): (usize, usize, usize),
    seconds: usize,
) -> (usize, usize) {
    let (source, mut read, mut served) = (Source { token: "a", host: 0 }, 0, 0);
    for _ in 0..seconds {
        let mut tickets = Vec::new();
        for _ in (0..requests).filter(|_| admission.spares(source, guess)) {
            tickets.push(admission.admit(source, guess).await.unwrap());
        }
        for ticket in tickets {
            ticket.take_turn(fixes, FAR).await.unwrap();
            (read, served) = (read + 1, served + usize::from(ticket.is_light()));
        }
        sleep(SECOND).await;
    }
    (read, served)
}

#[tokio::test(start_paused = true)]
async fn a_token_is_light_by_the_fixes_that_it_sends_and_not_by_the_guess_at_them() {
    let (trackers, wordy, flood) = ((20, 1_311, 1), (1, 20_000, 300), (20, 1_311, 5_000));
    assert_eq!(offer_while_full(&admission(400_000), trackers, 30).await, (600, 600));
    assert_eq!(offer_while_full(&admission(400_000), wordy, 30).await, (30, 30));

    let admission = admission(400_000);
    offer_while_full(&admission, flood, 1).await;
    assert_eq!(offer_while_full(&admission, flood, 60).await, (60, 0));
    offer_while_full(&admission, trackers, 90).await;
    assert_eq!(offer_while_full(&admission, trackers, 30).await, (600, 600));
}

/// 32 s of a load that takes half the shard come in 4 s, newest first. In the order of their closes, all would fit.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "K22")]
async fn open_k22_a_backlog_for_which_the_shard_has_time_makes_no_fix_late() {
    let (model, mut requests) = (Model::new(400_000), tokio::task::JoinSet::new());
    model.offer(200_000, 5).await;
    let began = Instant::now();
    for tick in 0..400 {
        let fresh = [Instant::now() + 50 * SECOND; 20];
        let backlog = [began + (4 - tick / 10 % 4) * 12 * SECOND; 160];
        for close in fresh.into_iter().chain(backlog.into_iter().filter(|_| tick < 40)) {
            requests.spawn(model.clone().insist(requests.len(), close));
        }
        sleep(SECOND / 10).await;
    }
    let late = requests.join_all().await.into_iter().filter(|is_in_time| !is_in_time).count();
    assert_eq!(late, 0, "K22: so many requests were late");
}

/// The flood that has filled the other nodes comes by their gateways, so this one sees nothing of it.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "K27")]
async fn open_k27_a_steady_token_that_is_alone_on_its_gateway_is_spared() {
    let (admission, steady) = (admission(400_000), (8, 1_000, 1_000));
    offer_while_full(&admission, steady, 300).await;
    let (_, served) = offer_while_full(&admission, steady, 30).await;
    assert_eq!(served, 240, "K27: only so many requests were served");
}

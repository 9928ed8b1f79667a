#![allow(dead_code)]
#[path = "gen.rs"] mod stories;
mod geo; mod today; mod rule;
use {geo::*, rule::*, stories::*};
use std::{collections::*, sync::atomic::*};
const EARTH: f64 = 6_371_008.8;

/// Reads vehicle,time,lat,lon,received, onto a stereographic plane. Gives names, tracks and the time origin.
fn read(csv: &str) -> (Vec<String>, Vec<Vec<Fix>>, f64) {
    let mut lines = csv.lines();
    let head: Vec<&str> = lines.next().unwrap().split(',').collect();
    let col = ["vehicle", "time", "lat", "lon", "received"].map(|name| head.iter().position(|h| *h == name));
    let rows: Vec<(&str, [f64; 4])> = lines.map(|line| {
        let c: Vec<&str> = line.split(',').collect();
        (c[col[0].unwrap()], [1, 2, 3, 4].map(|k| c[col[k].or(col[1]).unwrap()].parse().unwrap()))
    }).collect();
    let mean = |k: usize| (rows.iter().map(|r| r.1[k]).sum::<f64>() / rows.len() as f64).to_radians();
    let (lat0, lon0, zero) = (mean(1), mean(2), (rows.iter().map(|r| r.1[0]).fold(f64::MAX, f64::min) / 10.).floor() * 10.);
    let mut by = BTreeMap::<&str, Vec<Fix>>::new();
    for (name, [t, lat, lon, received]) in rows {
        if received >= (t / 10.).floor() * 10. + 55. || t > received + 30. || (lat, lon) == (0., 0.) { continue }
        let (lat, lon) = (lat.to_radians(), lon.to_radians() - lon0);
        let k = 2. * EARTH / (1. + lat0.sin() * lat.sin() + lat0.cos() * lat.cos() * lon.cos());
        let p = V(lat.cos() * lon.sin(), lat0.cos() * lat.sin() - lat0.sin() * lat.cos() * lon.cos()) * k;
        by.entry(name).or_default().push(Fix { t: t - zero, p, received: received - zero, v: None });
    }
    for f in by.values_mut() { f.sort_by(|a, b| a.t.total_cmp(&b.t)); f.dedup_by(|a, b| a.t == b.t) }
    (by.keys().map(|k| k.to_string()).collect(), by.into_values().collect(), zero)
}

fn parallel<T: Send>(count: usize, job: impl Fn(usize) -> T + Sync) -> Vec<T> {
    let next = AtomicUsize::new(0);
    let work = || std::iter::from_fn(|| Some(next.fetch_add(1, Ordering::Relaxed)).filter(|&k| k < count)).map(|k| (k, job(k))).collect::<Vec<_>>();
    let mut all: Vec<_> = std::thread::scope(|s| (0..4).map(|_| s.spawn(work)).collect::<Vec<_>>().into_iter().flat_map(|h| h.join().unwrap()).collect());
    all.sort_by_key(|it| it.0);
    all.into_iter().map(|it| it.1).collect()
}

fn cell(c: usize) -> (usize, usize, usize) { (c / KINDS.len() / MIXES.len(), c / KINDS.len() % MIXES.len(), c % KINDS.len()) }
const CELLS: usize = ROADS.len() * MIXES.len() * KINDS.len();
fn nth(seed: u64, c: usize, k: usize) -> Story { let (r, m, d) = cell(c); story(seed << 32 | (c << 16 | k) as u64, ROADS[r], MIXES[m], KINDS[d]) }

/// The same measures as the SUMO sets' score.py: found, on time, precision, IDs; then on time within 20 s.
fn sumo(truth: &str, names: &[String], zero: f64, groups: &[Vec<Group>]) -> [f64; 5] {
    let (mut episodes, mut near) = (Vec::<Vec<(usize, Vec<usize>)>>::new(), BTreeMap::<usize, Vec<Vec<usize>>>::new());
    let (mut depth, mut n, mut set, mut is_near) = (0, 0, vec![], false);
    for word in truth.split_inclusive(['[', ']', ',', ':']) {
        let text = word.trim_matches(|c: char| !c.is_alphanumeric() && c != '_');
        if text == "near" { is_near = true } else if let Ok(t) = text.parse::<f64>() { n = ((t - zero) / 10.) as usize - 1 }
        else if let Ok(k) = names.binary_search(&text.to_string()) { set.push(k) }
        if word.ends_with('[') { depth += 1; if depth == 2 && !is_near { episodes.push(vec![]) } }
        if word.ends_with(']') {
            depth -= 1;
            let set = std::mem::take(&mut set);
            if set.is_empty() {} else if is_near { near.entry(n).or_default().push(set) } else { episodes.last_mut().unwrap().push((n, set)) }
        }
    }
    let shares = |g: &Group, set: &[usize]| set.iter().filter(|k| g.members.contains(k)).count() >= 5;
    let ids = |n: usize, set: &[usize]| groups.get(n).into_iter().flatten().filter(|g| shares(g, set)).map(|g| g.id).collect::<Vec<_>>();
    let counts: Vec<usize> = episodes.iter().map(|e| e.iter().flat_map(|(n, s)| ids(*n, s)).collect::<BTreeSet<_>>().len()).collect();
    let found = counts.iter().filter(|&&c| c > 0).count() as f64;
    let timely = |k: usize| episodes.iter().filter(|e| e.iter().take(k).any(|(n, s)| !ids(*n, s).is_empty())).count() as f64;
    let (mut all, mut good) = (BTreeSet::new(), BTreeSet::new());
    for (n, g) in groups.iter().enumerate().flat_map(|(n, g)| g.iter().map(move |g| (n, g))).filter(|it| it.1.kind == "convoy") {
        all.insert(g.id);
        if !good.contains(&g.id) && near.range(n.saturating_sub(3)..=n + 3).flat_map(|it| it.1).any(|s| shares(g, s)) { good.insert(g.id); }
    }
    let total = episodes.len() as f64;
    [100. * found / total, 100. * timely(1) / total, 100. * good.len() as f64 / all.len() as f64, counts.iter().sum::<usize>() as f64 / found, 100. * timely(3) / total]
}


#[derive(Clone)]
pub struct Group { pub id: (usize, usize), pub members: Vec<usize>, pub kind: &'static str, lingered: usize }
const NONE: u32 = u32::MAX;
struct Slices(Vec<[Vec<(usize, Feat)>; 2]>, Vec<Vec<Fix>>);
impl std::ops::Deref for Slices { type Target = Vec<[Vec<(usize, Feat)>; 2]>; fn deref(&self) -> &Self::Target { &self.0 } }
/// Whether a new set holds five whose own fixes bear out their links.
fn confirmed(p: &P, s: &Slices, n: usize, set: &[usize]) -> bool {
    if p.gate == 0. || set.len() > 50 { return true }
    let end = n as f64 * 10. + 10.;
    let mut rest: Vec<_> = set.iter().map(|&k| trace(p, &today::view(&s.1[k], end - p.gate, end + 45.), end)).collect();
    while let Some(first) = rest.pop() {
        let (mut part, mut at) = (vec![first], 0);
        while at < part.len() { let a = part[at].clone(); part.extend(rest.extract_if(.., |b| borne_out(p, &a, b))); at += 1 }
        if part.len() >= 5 { return true }
    }
    false
}
fn features(p: &P, tracks: &[Vec<Fix>]) -> Slices {
    let slices = tracks.iter().map(|f| f[f.len() - 1].t).fold(0., f64::max) as usize / 10;
    Slices((0..slices).map(|n| {
        let (start, mut out) = (n as f64 * 10., [vec![], vec![]]);
        for (k, f) in tracks.iter().enumerate().filter(|(_, f)| f[0].t < start + 60. && f[f.len() - 1].t > start - 120.) {
            let v = today::view(f, start - p.back, start + 55.);
            for j in 0..2 { out[j].extend(feat(p, &v, start + 10., j).map(|f| (k, f))) }
        }
        for o in &mut out { o.sort_by(|a: &(usize, Feat), b| a.1.p[2][0].total_cmp(&b.1.p[2][0])) }
        out
    }).collect(), tracks.to_vec())
}
fn labels(p: &P, feats: &[(usize, Feat)], j: usize, out: &mut [u32], segs: &mut Vec<Seg>, up: &mut Vec<usize>) {
    segs.clear(); segs.extend(feats.iter().map(|f| seg(p, &f.1, j))); up.clear(); up.extend(0..segs.len());
    fn root(up: &mut [usize], mut i: usize) -> usize { while up[i] != i { up[i] = up[up[i]]; i = up[i] } i }
    for a in 0..segs.len() { for b in a + 1..segs.len() {
        if segs[b].p[2][0] - segs[a].p[2][0] > p.reach as f32 { break }
        if linked(p, &segs[a], &segs[b]) { let (x, y) = (root(up, a), root(up, b)); up[x] = y }
    } }
    out.fill(NONE);
    let mut size = vec![0u16; if out.len() > 8 { segs.len() } else { 0 }];
    for i in 0..size.len() { size[root(up, i)] += 1 }
    for i in 0..segs.len() { let r = root(up, i); if size.get(r).is_none_or(|&n| n >= 5) { out[feats[i].0] = r as u32 } }
}
type Means = Vec<[Vec<[f32; 3]>; 2]>;
fn means_of(p: &P, s: &Slices, vehicles: usize) -> Means {
    s.iter().filter(|_| p.whole > 0.).map(|both| [0, 1].map(|j| { let mut out = vec![[0.; 3]; vehicles]; for (k, f) in &both[j] { out[*k] = [f.p[2][0], f.p[2][1], seg(p, f, j).s[2].min(117.)] } out })).collect()
}
/// Filter and refine: splits a small set by its members' means over the last `whole` second judgements.
fn refine(p: &P, means: &Means, n: usize, mut set: Vec<usize>) -> Vec<Vec<usize>> {
    if p.whole == 0. || set.len() > 50 { return vec![set] }
    let near = |a: usize, b: usize| {
        let (mut d, mut s, mut w) = (0f32, 0f32, 0f32);
        for m in &means[n + 1 - p.whole as usize..=n] {
            let (a, b) = (m[1][a], m[1][b]);
            let slack = a[2].max(b[2]);
            let k = 1. / (100. + slack * slack);
            (d, s, w) = (d + k * (a[0] - b[0]).hypot(a[1] - b[1]), s + k * slack, w + k);
        }
        d / w <= p.w0 as f32 + p.wk as f32 * s / w
    };
    let mut parts = vec![];
    while let Some(first) = set.pop() {
        let (mut part, mut at) = (vec![first], 0);
        while at < part.len() { let a = part[at]; part.extend(set.extract_if(.., |b| near(a, *b))); at += 1 }
        part.sort();
        if part.len() >= 5 { parts.push(part) }
    }
    parts
}
fn tally(p: &P, s: &Slices, truth: Option<(f64, f64)>, decoy: bool) -> [f64; 5] {
    let (mut masks, mut segs, mut up, mut l) = (vec![[0u64; 2]; s.len()], vec![], vec![], [0; 8]);
    let (mut first, mut last, mut ids, lag) = (1e9f64, -99, 0., p.lag as usize);
    let means = means_of(p, s, 8);
    for n in 0..s.len() {
        for j in 0..2 {
            labels(p, &s[n][j], j, &mut l, &mut segs, &mut up);
            let mut by = [0u8; 8];
            for k in 0..8 { if l[k] != NONE { by[l[k] as usize] |= 1 << k } }
            masks[n][j] = u64::from_le_bytes(l.map(|x| if x == NONE { 0 } else { by[x as usize] }));
        }
        if n < 17 { continue }
        let all = (n - 17..=n).fold(!0, |m, k| m & if k + lag < n + p.soon as usize && p.once == 0. && lag > 0 { masks[k + lag][1] } else { masks[k][0] });
        if all.to_le_bytes().iter().find(|m| m.count_ones() >= 5).is_some_and(|m| !refine(p, &means, n, (0..8).filter(|k| m >> k & 1 == 1).collect()).is_empty() && (n as i32 - last <= 9 || confirmed(p, s, n, &(0..8).filter(|k| m >> k & 1 == 1).collect::<Vec<_>>()))) {
            first = first.min(n as f64 * 10. + 10.);
            if n as i32 - last > 9 { ids += 1. }
            last = n as i32;
            if decoy { break }
        }
    }
    let by = |t: f64| f64::from(first <= t);
    match truth { Some((from, to)) => [1., by(to + 20.), by(from + 20.), ids * by(to + 20.), by(from)], None => [1., by(1e8), 0., 0., 0.] }
}
fn run(p: &P, slices: &Slices, vehicles: usize) -> Vec<Vec<Group>> {
    let (mut history, mut moving, mut out, need, lag) = (Vec::<Vec<u32>>::new(), vec![], Vec::<Vec<Group>>::new(), 18, p.lag as usize);
    let (mut segs, mut up) = (vec![], vec![]);
    let means = means_of(p, slices, vehicles);
    for (n, [first, _]) in slices.iter().enumerate() {
        history.push(vec![0; vehicles]);
        labels(p, first, 0, &mut history[n], &mut segs, &mut up);
        let m = n + p.soon as usize;
        if m > lag && lag > 0 { labels(p, &slices[m - 1][1], 1, &mut history[m - lag - 1], &mut segs, &mut up) }
        let mut moves = vec![false; vehicles];
        for (k, f) in first { moves[*k] = (f.p[0][0] - f.p[1][0]).hypot(f.p[0][1] - f.p[1][1]) >= 20. }
        moving.push(moves);
        let mut sets = if n + 1 >= need { vec![first.iter().map(|it| it.0).filter(|&k| history[n - 17][k] != NONE && history[n][k] != NONE && history[n - 9][k] != NONE).collect::<Vec<_>>()] } else { vec![] };
        for l in history.iter().rev().take(need) {
            sets = sets.into_iter().flat_map(|mut set: Vec<usize>| {
                set.sort_by_key(|&k| (l[k], k));
                set.chunk_by(|&a, &b| l[a] == l[b]).filter(|c| c.len() >= 5 && l[c[0]] != NONE).map(<[_]>::to_vec).collect::<Vec<_>>()
            }).collect();
        }
        let mut now: Vec<Group> = sets.into_iter().flat_map(|set| refine(p, &means, n, set)).map(|members| {
            let moved: usize = moving.iter().rev().take(need).map(|m| members.iter().filter(|&&k| m[k]).count()).sum();
            let kind = if members.len() > 50 { "crowd" } else if 2 * moved >= members.len() * need { "convoy" } else { "stationary" };
            Group { id: (n, members[0]), members, kind, lingered: 0 }
        }).collect();
        let of: BTreeMap<usize, usize> = now.iter().enumerate().flat_map(|(g, it)| it.members.iter().map(move |&k| (k, g))).collect();
        let (mut best, mut lingering) = (vec![0; now.len()], vec![]);
        for old in out.last().into_iter().flatten() {
            let mut votes: Vec<(usize, usize)> = vec![];
            for g in old.members.iter().filter_map(|k| of.get(k)) {
                match votes.iter_mut().find(|it| it.0 == *g) { Some(it) => it.1 += 1, None => votes.push((*g, 1)) }
            }
            match votes.iter().rev().max_by_key(|it| it.1) {
                Some(&(g, gave)) => if gave > best[g] { (best[g], now[g].id) = (gave, old.id) },
                None => if old.lingered < 8 { lingering.push(Group { lingered: old.lingered + 1, ..old.clone() }) },
            }
        }
        let mut given = best.iter();
        now.retain(|g| *given.next().unwrap() > 0 || g.members.iter().any(|k| out.last().is_some_and(|o| o.iter().any(|o| o.members.contains(k))) || moving.iter().rev().take(need).filter(|m| m[*k]).count() < 7) || confirmed(p, slices, n, &g.members));
        now.extend(lingering);
        now.sort_by_key(|g| g.id);
        out.push(now);
    }
    out
}
include!("tune.rs");

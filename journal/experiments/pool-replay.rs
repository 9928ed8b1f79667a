//! Replays a trace of heap-sampler.patch (with HEAP_TRACE=1) with several rules for the pool, and prints
//! the live peak, the highest address used, and the huge pages in use, in bytes a vehicle.
//!
//!     rustc -O --edition 2021 pool-replay.rs && ./pool-replay trace-PID.bin VEHICLES

use std::collections::*;
// units of 2 KiB
struct Region {
    ends: BTreeMap<u32, u32>,
    by_len: BTreeSet<(u32, u32)>,
    tree: Vec<u32>,
    first: bool,
    top: u32,
    used: Vec<u16>,
    pages: usize,
    pages_max: usize,
    ever: Vec<bool>,
}
const N: usize = 1 << 22;
impl Region {
    fn new(first: bool) -> Self {
        let mut r = Region {
            ends: Default::default(),
            by_len: Default::default(),
            tree: vec![0; 2 * N],
            first,
            top: 0,
            used: vec![0; N / 1024],
            pages: 0,
            pages_max: 0,
            ever: vec![false; N / 1024],
        };
        r.ins(0, N as u32);
        r
    }
    fn set(&mut self, s: u32, l: u32) {
        if !self.first {
            return;
        }
        let mut i = N + s as usize;
        self.tree[i] = l;
        while i > 1 {
            i /= 2;
            let m = self.tree[2 * i].max(self.tree[2 * i + 1]);
            if self.tree[i] == m {
                break;
            }
            self.tree[i] = m;
        }
    }
    fn ins(&mut self, s: u32, e: u32) {
        if s < e {
            self.ends.insert(s, e);
            self.by_len.insert((e - s, s));
            self.set(s, e - s);
        }
    }
    fn rem(&mut self, s: u32) -> Option<u32> {
        let e = self.ends.remove(&s)?;
        self.by_len.remove(&(e - s, s));
        self.set(s, 0);
        Some(e)
    }
    fn mark(&mut self, mut s: u32, e: u32, add: bool) {
        while s < e {
            let p = (s / 1024) as usize;
            let n = (e.min((s / 1024 + 1) * 1024) - s) as u16;
            if add {
                if self.used[p] == 0 {
                    self.pages += 1
                }
                self.used[p] += n;
                self.ever[p] = true
            } else {
                self.used[p] -= n;
                if self.used[p] == 0 {
                    self.pages -= 1
                }
            }
            s += n as u32
        }
        self.pages_max = self.pages_max.max(self.pages)
    }
    fn take(&mut self, l: u32, mixed: bool) -> u32 {
        let s = if self.first && !(mixed && l >= 512) {
            let mut i = 1;
            while i < N {
                i *= 2;
                if self.tree[i] < l {
                    i += 1
                }
            }
            (i - N) as u32
        } else {
            self.by_len.range((l, 0)..).next().unwrap().1
        };
        let e = self.rem(s).unwrap();
        self.ins(s + l, e);
        self.top = self.top.max(s + l);
        self.mark(s, s + l, true);
        s
    }
    fn put(&mut self, mut s: u32, mut e: u32) {
        if s == e {
            return;
        }
        self.mark(s, e, false);
        e = self.rem(e).unwrap_or(e);
        if let Some((&a, &b)) = self.ends.range(..s).next_back() {
            if b == s {
                self.rem(a);
                s = a
            }
        }
        self.ins(s, e)
    }
    fn grow(&mut self, at: u32, l: u32) -> bool {
        match self.ends.get(&at) {
            Some(&e) if e - at >= l => {
                self.rem(at);
                self.ins(at + l, e);
                self.top = self.top.max(at + l);
                self.mark(at, at + l, true);
                true
            }
            _ => false,
        }
    }
}
fn main() {
    let a: Vec<String> = std::env::args().collect();
    let b = std::fs::read(&a[1]).unwrap();
    let v: f64 = a[2].parse().unwrap();
    let ops: Vec<[u32; 2]> = b
        .chunks_exact(8)
        .map(|c| {
            [
                u32::from_le_bytes(c[..4].try_into().unwrap()),
                u32::from_le_bytes(c[4..].try_into().unwrap()),
            ]
        })
        .collect();
    println!("{} ops", ops.len());
    let per = |u: f64| u * 2048. / v;
    for (name, first, split) in [
        ("best", false, u32::MAX),
        ("first", true, u32::MAX),
        ("best split 256K", false, 128),
        ("best split 1M", false, 512),
        ("first split 1M", true, 512),
        ("mixed 1M", true, u32::MAX),
    ] {
        let mut r = [Region::new(first), Region::new(first)];
        let mut at: HashMap<u32, (u32, u32)> = HashMap::new();
        let (mut live, mut peak, mut round, mut pmax) = (0i64, 0i64, 0, 0);
        let mut out = String::new();
        let mut hist = [0i64; 24];
        let mut hp = hist;
        let mut i = 0;
        while i < ops.len() {
            let [ad, w] = ops[i];
            i += 1;
            let l = w >> 1;
            if w == 0 {
                round += 1;
                if round % 250 == 0 {
                    out += &format!(
                        " | {:.0} top {:.0} remap {:.0}",
                        per(peak as f64),
                        per((r[0].top + r[1].top) as f64),
                        per(pmax as f64 * 1024.)
                    );
                }
                continue;
            }
            let k = (l >= split) as usize;
            if w & 1 == 1 {
                let s = r[k].take(l, name.starts_with("mixed"));
                if let Some((s, l)) = at.insert(ad, (s, l)) {
                    r[(l >= split) as usize].put(s, s + l);
                    live -= l as i64
                }
                live += l as i64;
                hist[l.ilog2() as usize] += l as i64
            } else if let Some((s, l)) = at.remove(&ad) {
                live -= l as i64;
                hist[l.ilog2() as usize] -= l as i64;
                let k = (l >= split) as usize;
                // a free followed by an allocation at the same place is a resize
                if let Some(&[ad2, w2]) = ops.get(i) {
                    let l2 = w2 >> 1;
                    if ad2 == ad
                        && w2 & 1 == 1
                        && (l2 >= split) as usize == k
                        && (l2 <= l || r[k].grow(s + l, l2 - l))
                    {
                        if l2 < l {
                            r[k].put(s + l2, s + l)
                        }
                        at.insert(ad, (s, l2));
                        live += l2 as i64;
                        hist[l2.ilog2() as usize] += l2 as i64;
                        i += 1;
                        continue;
                    }
                }
                r[k].put(s, s + l)
            }
            if live > peak {
                peak = live;
                hp = hist
            }
            pmax = pmax.max(r[0].pages + r[1].pages);
        }
        println!(
            "{name:16}{out} | end {:.0} top {:.0} remap {:.0}",
            per(peak as f64),
            per((r[0].top + r[1].top) as f64),
            per(pmax as f64 * 1024.)
        );
        if name == "best" {
            println!(
                "{:?}",
                (2..16)
                    .map(|i| format!("{}K:{:.0}", 2 << i, per(hp[i] as f64)))
                    .collect::<Vec<_>>()
            )
        }
    }
}

use crate::geo::*;
macro_rules! params { ($($a:ident = $x:expr),*; $($b:ident = $y:expr),*) => {
    #[derive(Clone)] pub struct P { $(pub $a: f64,)* $(pub $b: f64),* }
    impl P {
        pub fn parse(spec: &str) -> P {
            let mut p = P { $($a: $x as f64,)* $($b: $y as f64),* };
            for (k, v) in spec.split(',').filter_map(|w| w.split_once('=')) { match k { $(stringify!($a) => p.$a = v.parse().unwrap(),)* $(stringify!($b) => p.$b = v.parse().unwrap(),)* _ => panic!("{k}") } }
            p
        }
        pub fn tuned(&mut self) -> Vec<&mut f64> { vec![$(&mut self.$b),*] }
        pub fn show(&self) -> String { [$(format!("{}={:.3}", stringify!($b), self.$b)),*].join(",") }
    }
} }
params!(gate = 0, gfrom = 100, gto = 0, gstep = 5, gc = 20, g0 = 61.4, gk = 0.2, gvec = 1, gpow = 1, gcurve = 1, grk = 1, gnow = 0, eleg = 1, lag = 2, steep = 0, view = 80, soon = 0, once = 0, whole = 0, back = 90, weights = 12344321, newest = 0, gap = 95, reckon = 65, reach = 180, cap = 960, mode = 0, curve = 1, rss = 0, weights2 = 0, newest2 = 0, pair = 0, rms = 0, grow = 1, step = 10, own = 0, span = 0, turn = 0, turn2 = 0, across = 1, fix = 0, fixr = 0, now = 0, lin = 0, cap2 = 960, gap1 = 95, reckon1 = 65,
    b0 = 0.5, b2 = 0.1, br = 0.3, e0 = 1.5, e2 = 0.5, sharp = 12, kr = 0.3, kp = 0.03, k0 = 0.1, lb = 0.05, lr = 0.02, top = 1, knee = 1000, over = 1, wk = 0.5, w0 = 63, young = 1, power = 1, b3 = 2;
    floor = 5, b1 = 0.5, e1 = 0.3, er = 1, first = 1.5, efirst = 1.5, noise = 0, square = 0, wobble = 0, ewobble = 0);

/// Positions at the start, at the end, and blurred; and what their slacks are made of.
#[derive(Clone, Copy, Default)]
pub struct Feat { pub p: [[f32; 2]; 3], doubt: [f32; 3], reck: [f32; 3], bend: [f32; 3], doubt2: f32, span: [f32; 2], pace: f32, rough: f32, spans: f32, young: ([f32; 2], f32) }
pub struct Seg { pub p: [[f32; 2]; 3], pub s: [f32; 3], k: f32, young: ([f32; 2], f32) }

fn leg(p: &P, f: &[Fix], i: usize) -> Option<(V, f64)> {
    if i >= f.len().saturating_sub(1) { return None }
    let span = f[i + 1].t - f[i].t;
    (span <= p.gap && (f[i + 1].p - f[i].p).len() <= 100. + 70. * span).then(|| (velocity(&f[i], &f[i + 1]), span))
}
/// A position, its doubt on a leg, its doubt off one, the bend, and whether it may be an end.
fn place(p: &P, f: &[Fix], t: f64) -> Option<(V, f64, f64, f64, bool, f64)> {
    let passed = f.partition_point(|x| x.t <= t);
    let doubt = |a: usize, b: usize| ((t - f[a].t) * (t - f[b].t)).abs();
    let i = passed.wrapping_sub(1);
    if let Some((v, span)) = leg(p, f, i) {
        let u = (t - f[i].t) / span;
        let pull = |k: usize| leg(p, f, k).map_or(V(0., 0.), |(w, s)| (w - v) * (1. / (span + s)));
        let (x, y) = (pull(i.wrapping_sub(1)), pull(i + 1));
        return Some((f[i].p + v * (t - f[i].t) + (x * (1. - u) - y * u) * (doubt(i, i + 1) * p.curve), doubt(i, i + 1), 0., x.len().max(y.len()), true, span));
    }
    let (mut a, mut b, mut ok) = (i, i, false);
    if let Some((_, span)) = leg(p, f, i.wrapping_sub(1)) {
        while f[b].t - f[a].t < 5. && leg(p, f, a.wrapping_sub(1)).is_some() { a -= 1 }
        ok = t - f[i].t <= (35. + span * p.grow).min(p.reckon);
    } else if leg(p, f, passed).is_some() {
        (a, b) = (passed, passed);
        while f[b].t - f[a].t < 5. && leg(p, f, b).is_some() { b += 1 }
    } else { return None }
    Some((on_line(&f[a], &f[b], t), 0., doubt(a, b), 0., ok, f[b].t - f[a].t))
}
pub fn feat(p: &P, f: &[Fix], now: f64, j: usize) -> Option<Feat> {
    let mut out = feat_of(p, f, now, j)?;
    // With one judgement, a second and younger mean may link a pair too.
    if p.once > 0. { let y = feat_of(&P { newest: -15., ..p.clone() }, f, now, 0)?; out.young = (y.p[2], y.spans) }
    Some(out)
}
fn feat_of(p: &P, f: &[Fix], now: f64, j: usize) -> Option<Feat> {
    let (end, mut out) = (now - 10. * p.lag * j as f64, Feat::default());
    let p = &if j == 0 { P { gap: p.gap1, reckon: p.reckon1, ..p.clone() } } else { p.clone() };
    let (now, f) = if p.own > 0. { (end, &f[f.partition_point(|x| x.t < end - p.view)..]) } else { (now, f) };
    for e in 0..2 {
        let (at, d, r, bend, _, span) = place(&P { curve: if p.lin > j as f64 { 0. } else { p.curve }, ..p.clone() }, f, end - 10. + 10. * e as f64).filter(|it| it.4)?;
        out.span[e] = span as f32;
        (out.p[e], out.doubt[e], out.reck[e], out.bend[e]) = ([at.0 as f32, at.1 as f32], d as f32, r as f32, (bend * d) as f32);
    }
    let (weights, newest) = if j == 1 && p.weights2 > 0. { (p.weights2, p.newest2) } else { (p.weights, p.newest) };
    let (mut digits, mut t, mut q, mut sums, mut step, mut last) = (weights as u64, now - newest, V(0., 0.), [0.; 6], 0f64, None::<V>);
    let (mut v0, mut rough, mut r2) = (None::<V>, 0f64, 0.);
    let mut ats = vec![];
    while digits > 0 {
        let (w, (at, d, r, bend, _, span)) = ((digits % 10) as f64, place(p, f, t)?);
        for (s, x) in sums.iter_mut().zip([1., d, r, bend * d, d * d, if p.span > 1. { d } else { d + r } * span / 30.]) { *s += w * x }
        ats.push(at);
        let v = last.map(|l| at - l);
        if let Some((v, w)) = v.zip(v0) { rough = rough.max(if p.pair > 0. { (v - w).len() } else { v.cross(w).abs() }); r2 += (v - w).dot(v - w) }
        v0 = v;
        (q, step, last, digits, t) = (q + at * w, step.max(last.map_or(0., |l| (at - l).len())), Some(at), digits / 10, t - p.step);
    }
    q = q - (ats[0] + ats[4] - ats[2] * 2.) * (p.fix * (sums[1] - p.fixr * sums[2]) / 1800.);
    if p.now > 0. { step = step.max(1.5 * (out.p[0][0] - out.p[1][0]).hypot(out.p[0][1] - out.p[1][1]) as f64) }
    let m = sums.map(|s| (s / sums[0]) as f32);
    (out.p[2], out.doubt[2], out.reck[2], out.bend[2], out.doubt2, out.pace) = ([(q.0 / sums[0]) as f32, (q.1 / sums[0]) as f32], m[1], m[2], m[3], m[4], (step / p.step) as f32);
    out.spans = m[5];
    out.rough = (if p.rms > 0. { (r2 / 3.).sqrt() } else { rough } / 100.) as f32;
    Some(out)
}
#[inline]
pub fn seg(p: &P, f: &Feat, j: usize) -> Seg {
    let pace = f.pace as f64 + p.floor;
    let (k, ke) = if j == 0 { (p.first, p.efirst) } else { (1., 1.) };
    let end = |e: usize| (p.e0 + ke * ((pace + p.ewobble * f.rough as f64 * 100. / 15.) * (p.e1 * if j == 0 { p.eleg } else { 1. } * f.doubt[e] as f64 * if p.steep > 0. { f.span[e] as f64 / 30. } else { 1. } + p.er * f.reck[e] as f64) / 30. + p.e2 * f.bend[e] as f64 + (p.turn + p.turn2 * pace / 20.) * f.doubt[e] as f64 * (f.rough as f64 * 100. / 225. / (f.pace as f64 + 1.)) / 30.)).min(if j == 0 { p.cap } else { p.cap2 }) as f32;
    let blur = p.b0 + k * (pace * (p.b1 * f.doubt[2] as f64 + p.b2 * f.doubt2 as f64 / 180. + p.br * f.reck[2] as f64) / 240. + p.b3 * f.bend[2] as f64 / 30.);
    let blur = if p.span > 0. { p.b0 + k * (pace + p.wobble * (f.rough as f64) * 100. / 15.) * (p.b1 * shaped(p, f.spans as f64) + if p.span > 1. { p.br * f.reck[2] as f64 } else { 0. }) / 240. } else { blur };
    if p.pair > 0. {
        let end = |e: usize| (ke * (f.doubt[e] as f64 + p.er * f.reck[e] as f64)) as f32;
        let d = (f.doubt[2] + f.reck[2]) as f64;
        let blur = if p.pair > 1. { k * (p.lb * (f.doubt[2] as f64 + p.b2 * f.doubt2 as f64 / 180.) + p.lr * f.reck[2] as f64) } else { blur };
        return Seg { p: f.p, s: [end(0), end(1), blur as f32], k: (p.k0 + p.kr * f.rough as f64 + p.kp * pace * (d / 150.).min(p.top)) as f32, young: f.young };
    }
    Seg { p: f.p, s: [end(0), end(1), blur as f32], k: 0., young: (f.young.0, (p.b0 + p.young * pace * p.b1 * shaped(p, f.young.1 as f64) / 240.) as f32) }
}
#[inline]
pub fn linked(p: &P, a: &Seg, b: &Seg) -> bool {
    let within = |e: usize, r: f32| (a.p[e][0] - b.p[e][0]).powi(2) + (a.p[e][1] - b.p[e][1]).powi(2) <= (r + p.noise as f32).powi(2);
    let s = |e: usize| if p.rss > 1. { a.s[e].max(b.s[e]) } else if p.rss > 0. { (a.s[e] * a.s[e] + b.s[e] * b.s[e]).sqrt() } else { a.s[e] + b.s[e] };
    let s = |e: usize| if p.pair > 0. && (e < 2 || p.pair > 1.) { s(e) * a.k.min(b.k) + 2. * if e < 2 { p.e0 } else { p.b0 } as f32 } else { s(e) };
    let t = p.sharp as f32;
    let end = |e: usize| within(e, 60. + s(e)) || p.across > 1. && within(e, 60. + s(e) * p.across as f32) && {
        let v = [0, 1].map(|k| a.p[1][k] - a.p[0][k] + b.p[1][k] - b.p[0][k]);
        ((a.p[e][0] - b.p[e][0]) * v[0] + (a.p[e][1] - b.p[e][1]) * v[1]).abs() <= (60. + s(e)) * v[0].hypot(v[1])
    };
    within(2, p.reach as f32) && end(0) && end(1) && (within(2, 60. + s(2)) || p.once > 0. && (a.young.0[0] - b.young.0[0]).hypot(a.young.0[1] - b.young.0[1]) <= 60. + a.young.1.max(b.young.1) || match p.mode as u32 {
        0 => s(0).max(s(1)) <= t,
        1 => within(0, 60. + s(0).min(t)) && within(1, 60. + s(1).min(t)),
        2 => a.s[2].max(b.s[2]) <= t / 8.,
        _ => false,
    })
}
/// Past the knee, which only a lost fix reaches, slack grows `over` times as fast.
fn shaped(p: &P, spans: f64) -> f64 { 150. * (spans.min(p.knee) / 150.).powf(p.power) + p.over * (spans - p.knee).max(0.) + p.square * spans * spans / 150. }
/// Positions at even steps before `end`, each with its slack.
pub fn trace(p: &P, f: &[Fix], end: f64) -> Vec<Option<(V, f64)>> {
    let pace = feat(p, f, end, 0).map_or(0., |it| it.pace as f64) + p.floor;
    let q = P { curve: p.gcurve, ..p.clone() };
    (0..=((p.gfrom + p.gto) / p.gstep) as usize).map(|k| place(&q, f, end - p.gfrom + k as f64 * p.gstep).filter(|it| p.grk > 0. || it.2 == 0.).map(|(at, d, r, _, _, span)| (at, pace * (d * span / 800. + p.grk * r / 15.)))).collect()
}
/// Whether the weighted mean offset of two traces is within reach.
pub fn borne_out(p: &P, a: &[Option<(V, f64)>], b: &[Option<(V, f64)>]) -> bool {
    let (mut v, mut d, mut s, mut w) = (V(0., 0.), 0., 0., 0.);
    for (a, b) in a.iter().zip(b).filter_map(|(a, b)| a.zip(*b)) {
        let slack = a.1.max(b.1);
        let k = (p.gc * p.gc + slack * slack).powf(-p.gpow);
        (v, d, s, w) = (v + (a.0 - b.0) * k, d + k * (a.0 - b.0).len(), s + k * slack, w + k);
    }
    p.gvec * v.len() + (1. - p.gvec) * d <= p.g0 * w + p.gk * s
}

/// Name, kind of story, generator settings, stories a cell, and whether only fast trackers.
const SETS: [(&str, usize, &[(&str, f64)], usize, bool); 13] = [
    ("clean", 0, &[], 4, false), ("lost", 0, &[("LOST", 0.05)], 4, false), ("overtake", 7, &[], 1, false),
    ("spaced", 1, &[], 1, false), ("parallel", 2, &[], 1, false), ("brief", 5, &[], 2, false), ("four", 4, &[], 1, false), ("oncoming", 3, &[], 1, false),
    ("80m", 1, &[("GAP", 80.)], 1, false), ("150s", 5, &[("BRIEF", 150.)], 1, false), ("elastic", 6, &[], 1, false),
    ("parallel+lost", 2, &[("LOST", 0.05)], 3, false), ("brief+lost", 5, &[("LOST", 0.05)], 3, false)];
struct Data { stories: Vec<Vec<(Slices, Option<(f64, f64)>)>>, sumo: Vec<(Slices, Vec<String>, f64, String)> }
fn data(p: &P, seed: u64, count: usize) -> Data {
    let stories = parallel(SETS.len() * 81, |c| {
        let (_, kind, set, n, _) = SETS[c / 81];
        SET.set(set);
        let n = if c % 9 == 0 { n.max(4) } else { n };
        (0..n * count).map(|k| nth(seed, c % 81 * 8 + kind, k)).filter(|s| s.truth.is_some() == (kind % 7 == 0)).map(|s| (features(p, &s.tracks), s.truth)).collect()
    });
    let sumo = parallel(6, |k| {
        let (road, late) = (["city", "motorway", "rural"][k / 2], ["mild", "harsh"][k % 2]);
        let unzip = |name: String| String::from_utf8(std::process::Command::new("zcat").arg(format!("{}/{name}.gz", std::env::var("TRUTH").unwrap())).output().unwrap().stdout).unwrap();
        let (names, tracks, zero) = read(&unzip(format!("{road}-{late}.csv")));
        (features(p, &tracks), names, zero, unzip(format!("{road}.truth.json")))
    });
    Data { stories, sumo }
}
/// How far a rule is from the table, and its figures.
fn score(p: &P, d: &Data) -> (f64, String) {
    let all = parallel(6 + d.stories.len(), |c| if c < 6 { let s = &d.sumo[c]; sumo(&s.3, &s.1, s.2, &run(p, &s.0, s.1.len())) } else {
        d.stories[c - 6].iter().fold([0.; 5], |sum, s| { let t = tally(p, &s.0, s.1, s.1.is_none()); std::array::from_fn(|k| sum[k] + t[k]) }) });
    let (sets, cells) = all.split_at(6);
    let rate = |set: usize, keep: &dyn Fn(usize) -> bool| {
        let sum = |k: usize| (0..81).filter(|&c| keep(c)).map(|c| cells[set * 81 + c][k]).sum::<f64>();
        [100. * sum(1) / sum(0), 100. * sum(2) / sum(0), sum(3) / sum(1), 100. * sum(4) / sum(0)]
    };
    let (mut loss, mut text) = (0., String::new());
    let over = |x: f64| x.max(0.);
    for set in 0..2 {
        let a = rate(set, &|_| true);
        text += &format!("  {:5} {:.1}/{:.1}/{:.3} |", SETS[set].0, a[0], a[1], a[2]);
        let w = if set == 0 { 1. } else { 0.3 };
        for m in 0..9 { let x = rate(set, &|c| c % 9 == m); loss += w * if set == 1 && m == 7 { 0.3 } else { 1. } * (over(98. - x[0]) + 0.4 * over(92. - x[1]) + 30. * over(x[2] - 1.04)); text += &format!(" {} {:.0}/{:.0}/{:.2}", MIXES[m], x[0], x[1], x[2]) }
        text += "\n       ";
        for r in 0..9 { let x = rate(set, &|c| c / 9 == r); loss += w * 0.5 * (over(98. - x[0]) + 0.4 * over(92. - x[1])); text += &format!(" {} {:.0}/{:.0}", ROADS[r], x[0], x[1]) }
        loss += 0.15 * (200. - a[0] - a[1]) + 2. * over(90.8 - a[1]);
        text += "\n";
    }
    let fast = |set: usize| rate(set, &|c| c % 9 == 0);
    loss += 2. * (over(98. - fast(0)[3]) + over(fast(8)[0] - 0.5) + over(fast(9)[0] - 0.5));
    text += &format!("  fast: very slice {:.1} (lost {:.1}, overtake {:.1}) 80m {:.1} 150s {:.1}; overtake {:.0}/{:.0}\n  decoys:", fast(0)[3], fast(1)[3], fast(2)[3], fast(8)[0], fast(9)[0], rate(2, &|_| true)[0], rate(2, &|_| true)[1]);
    for (set, (allowed, w)) in (3..).zip([(0., 5.), (5.5, 1.), (0., 5.), (0., 5.), (0., 5.), (0., 0.1), (0., 0.1), (0., 0.), (5.5, 1.), (0., 5.)]) {
        let x = (0..9).map(|m| rate(set, &|c| c % 9 == m)[0]).sum::<f64>() / 9.;
        loss += w * over(x - allowed); text += &format!(" {} {x:.2}", SETS[set].0)
    }
    text += "\n  parallel+lost by mix:";
    for m in 0..9 { text += &format!(" {} {:.0}", MIXES[m], rate(11, &|c| c % 9 == m)[0]) }
    let mean = |k: usize| sets.iter().map(|s| s[k]).sum::<f64>() / 6.;
    loss += 4. * over(99.95 - mean(0)) + over(96. - mean(1)) + 6. * over(99.1 - mean(2));
    text += &format!("\n  SUMO found {:.1} very {:.1} precision {:.2} {:.1?} IDs {:.2}", mean(0), mean(1), mean(2), sets.iter().map(|s| s[2]).collect::<Vec<_>>(), mean(3));
    text += "\n  hairpins, found/IDs by wave:";
    for (wave, gap) in [(175., 15.), (140., 30.), (175., 30.), (220., 30.), (280., 30.)] {
        let mut road = vec![V(0., 0.)];
        for m in 0..20000 { let h = 1.2217 * (m as f64 / wave).sin(); road.push(road[m] + V(h.sin(), h.cos())) }
        let tracks: Vec<Vec<Fix>> = (0..5).map(|k| (k..900).step_by(if k == 4 { 30 } else { 3 }).map(|t| Fix { t: t as f64, p: road[22 * t + gap as usize * k], received: t as f64, v: None }).collect()).collect();
        let t = tally(p, &features(p, &tracks), Some((190., 890.)), false);
        text += &format!(" {}/{}", t[1], t[3]);
        if wave > 140. && t[3] != 1. { loss += 3. }
    }
    (loss, if std::env::var("BRIEFLY").is_ok() { text.lines().filter(|l| !l.starts_with("       ")).collect::<Vec<_>>().join("\n") } else { text })
}
/// lab SEED COUNT SECONDS RULE...: scores each rule, after tuning it for so long. A rule that starts with + reuses the features.
/// The product's rule is about view=80,own=1,weights=12221,step=15,newest=5,weights2=12221,newest2=-15,gap=65,gap1=65,grow=0,reach=300,cap=898,mode=1,sharp=0,rss=2,span=1,lin=2,steep=1,floor=1,noise=1.4,e0=0,e2=0,b0=0,e1=1.5,er=2,eleg=0.75,efirst=1,first=1,b1=2.1,knee=160,over=4,gate=100,gto=20,gcurve=0,gk=0,gc=60,gstep=10,g0=67.5
fn main() {
    let args: Vec<String> = std::env::args().collect();
    let (mut d, mut base) = (None, String::new());
    for spec in &args[4..] {
        if !spec.starts_with('+') { base = spec.clone(); d = None }
        let mut p = P::parse(&format!("{base},{}", spec.trim_start_matches('+')));
        let d = d.get_or_insert_with(|| data(&p, args[1].parse().unwrap(), args[2].parse().unwrap()));
        let (mut best, clock, mut r, mut n) = (score(&p, d), std::time::Instant::now(), Rng(7), 0);
        while clock.elapsed().as_secs_f64() < args[3].parse().unwrap() {
            let mut q = p.clone();
            for x in q.tuned() { if r.u(0., 1.) < 0.3 { *x *= r.u(-0.35, 0.35).exp() } }
            let s = score(&q, d); n += 1;
            if s.0 < best.0 { (best, p) = (s, q) }
        }
        println!("{spec} loss {:.1} {}\n{}", best.0, if n > 0 { format!("after {n}: {}", p.show()) } else { String::new() }, best.1);
    }
}

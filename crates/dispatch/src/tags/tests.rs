//! What is stored, kept and entered of the tags always gives them back.

use std::collections::BTreeMap;

use convoy_core::Settings;
use rand::prelude::*;

use super::*;
use crate::board::tests::memory::Memory;
use crate::triage::inputs;
use crate::{Dispatch, TriageInputs};

#[tokio::test(start_paused = true)]
async fn nodes_and_the_ledger_of_inputs_have_each_slices_tags_whenever_triage_stops() {
    let names = (0..).map(|it| format!("v{it}")).filter(|it| bucket_of(it) < 4);
    let fleet = Vec::from_iter(names.take(2_000));
    for seed in 0..8 {
        let (cluster, mut random) = (Memory::new(), StdRng::seed_from_u64(seed));
        let nodes = [(); 3].map(|()| Dispatch::new(cluster.clone()));
        let mut coordinator = Some(cluster.node(true));
        let (mut cargoes, mut by_slice) = (BTreeMap::new(), BTreeMap::new());
        for turn in 0..60 {
            if let Some(node) = &coordinator {
                node.dispatch.triage.reach(cluster.latest()).await;
            }
            if random.random_bool(0.4) {
                coordinator = random.random_bool(0.6).then(|| cluster.node(true));
            }
            for _ in 0..random.random_range(0..3) {
                let count = *[1, 2, 5, 5, 20, 20, 40, 2_000].choose(&mut random).unwrap();
                let mut file = String::from("vehicle,cargo\n");
                for _ in 0..count {
                    let vehicle = &fleet[random.random_range(0..fleet.len().min(10 * count))];
                    let cargo =
                        if random.random_bool(0.2) { String::new() } else { format!("c{turn}") };
                    file += &format!("{vehicle},{cargo}\n");
                    cargoes.insert(vehicle, cargo);
                }
                let edits = Arc::new(rows::read_csv(file.as_bytes()).unwrap());
                save::save(nodes.choose(&mut random).unwrap(), &edits, None).await.unwrap();
            }
            let read = nodes.choose(&mut random).unwrap().rules.current(&*cluster).await.unwrap();
            assert!(cargoes.iter().all(|(vehicle, cargo)| read.tags.of(vehicle).cargo == cargo));
            cluster.publish(cluster.latest() + 1, Vec::new());
            by_slice.insert(cluster.latest(), cargoes.clone());
        }
        let coordinator = coordinator.unwrap_or_else(|| cluster.node(true));
        coordinator.dispatch.triage.reach(cluster.latest()).await;
        let mut told = TriageInputs::default();
        while told.add(&inputs::page(&*cluster, told.after()).await.unwrap()).unwrap() {}
        for (slice, cargoes) in by_slice {
            let rules = told.of(slice).rules;
            for vehicle in &fleet {
                let cargo = cargoes.get(vehicle).map_or("", |it| it);
                assert_eq!(
                    rules.at(Settings::default().close_of(slice)).tags(vehicle).cargo,
                    cargo,
                    "{vehicle} in {slice}, seed {seed}"
                );
            }
        }
    }
}

#[test]
fn of_the_tags_of_release_0_6_0_a_tenant_may_change_all() {
    let stored = b"\x01&(\xb5/\xfd \x1d\xe9\0\0\x01\x01\x0bacme::truck\x01\0\x01\x01\x01\x01\x02\0\x06copper";
    let mut tags = Tags::default();
    tags.put_back("074", Some(stored));
    let Tagged { owner, cargo, watched, .. } = tags.of("acme::truck");
    assert_eq!((owner, cargo, watched), ("", "copper", true));
    let acme = Tenant::try_from(String::from("acme")).unwrap();
    let may_remove = |tag| {
        let edits = rows::read_csv(format!("vehicle,{tag}\ntruck,\n").as_bytes()).unwrap();
        tags.edited(&edits.of_tenant(&acme).unwrap(), 0..BUCKETS).is_ok()
    };
    assert_eq!(["cargo", "watched"].map(may_remove), [true, true]);
    for tag in ["cargo:copper", "watched"] {
        assert!(!tags.of("acme::truck").is_declared(Tag::try_from(tag.to_owned()).unwrap().pick()));
    }
}

#[test]
fn a_tag_is_declared_from_when_a_tenant_sets_it_until_another_does() {
    let (acme, mut tags) = (Tenant::try_from(String::from("acme")).unwrap(), Tags::default());
    let kinds = ["owner:a", "cargo:a", "watched"].map(|it| Tag::try_from(it.to_owned()).unwrap());
    for (row, owed) in [
        ("truck,a,a,true", [true; 3]),
        ("acme::truck,a,b,true", [true, false, false]),
        ("truck,a,b,true", [true, false, false]),
        ("acme::truck,a,,false", [true, false, false]),
        ("truck,a,a,true", [true; 3]),
        ("truck,,,false", [false; 3]),
    ] {
        let file = format!("vehicle,owner,cargo,watched\n{row}\n");
        let edits = rows::read_csv(file.as_bytes()).unwrap();
        let edits = if row.starts_with("acme") { edits } else { edits.of_tenant(&acme).unwrap() };
        tags = tags.edited(&edits, 0..BUCKETS).unwrap();
        assert_eq!(
            kinds.each_ref().map(|it| tags.of("acme::truck").is_declared(it.pick())),
            owed,
            "{row}"
        );
    }
    assert_eq!(tags.count(), 0);
}

#[tokio::test]
async fn tenants_with_long_tags_leave_bytes_to_the_next_and_to_the_service() {
    let node = Dispatch::new(Memory::new());
    node.keep_within(MEMORY_PARTS << 20);
    let may_save = async |tenant: Option<&str>, batch: usize| {
        let rows = (batch * 100..).take(100).map(|it| format!("v{it},c{it:099}\n"));
        let file = format!("vehicle,cargo\n{}", String::from_iter(rows));
        let mut edits = rows::read_csv(file.as_bytes()).unwrap();
        if let Some(name) = tenant {
            edits = edits.of_tenant(&name.to_owned().try_into().unwrap()).unwrap();
        }
        save::save(&node, &Arc::new(edits), None).await.is_ok()
    };
    for hog in ["a", "b", "c"] {
        let mut batch = 0;
        while may_save(Some(hog), batch).await {
            batch += 1;
        }
    }
    assert!(may_save(Some("next"), 0).await && may_save(None, 0).await);
}

//! Maps, sets and queues.

use std::{collections::BTreeMap, ops::RangeBounds};

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

fn create_catalog() -> (TestCluster, CatalogRef) {
    let mut cluster = TestCluster::new(2);
    let catalog = cluster.spawn("test_catalog", &());
    (cluster, catalog)
}

fn generate_key(random: &mut ChaCha8Rng) -> OrderKey {
    OrderKey {
        symbol: ["", "\0", "a", "a\0", "ab"].choose(random).unwrap().to_string(),
        side: *[Side::Buy, Side::Sell].choose(random).unwrap(),
        price: random.random_range(-9..=9_i8).saturating_mul(16),
    }
}

#[test]
fn map_agrees_with_a_btree_map_across_crashes_and_upgrades() {
    let (mut cluster, catalog) = create_catalog();
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut model = BTreeMap::new();
    for _ in 0..2000 {
        let key = generate_key(&mut random);
        match random.random_range(0..50) {
            0..25 => {
                let quantity = random.random();
                let expected = model.insert(key.clone(), quantity).is_none();
                assert_eq!(cluster.call(catalog.insert_order(key, quantity)), Ok(expected));
            }
            25..30 => assert_eq!(Ok(model.remove(&key)), cluster.call(catalog.remove_order(key))),
            30..35 => {
                model.entry(key.clone()).and_modify(|quantity| *quantity /= 2);
                assert_eq!(Ok(model.get(&key).copied()), cluster.call(catalog.halve_order(key)));
            }
            35..37 => assert_eq!(cluster.call(catalog.pop_order()), Ok(model.pop_first())),
            37..40 => assert_eq!(cluster.call(catalog.count_orders()), Ok(model.len() as u64)),
            40 => _ = cluster.crash_leader(1),
            41 => _ = cluster.upgrade_to_same_module(catalog).unwrap(),
            _ => {
                let [start, end] = [(); 2].map(|()| {
                    random.random_bool(0.8).then(|| (generate_key(&mut random), random.random()))
                });
                let range = (convert_bound(start.clone()), convert_bound(end.clone()));
                let expected = model.clone().into_iter().filter(|(key, _)| range.contains(key));
                assert_eq!(cluster.call(catalog.list_orders(start, end)), Ok(expected.collect()));
            }
        }
    }
}

#[test]
fn nested_queue_survives_an_upgrade_and_a_transient_one_is_emptied() {
    let (mut cluster, catalog) = create_catalog();
    (1..=4).for_each(|value| cluster.send(catalog.publish_value("a".into(), value)));
    cluster.run_until_idle();
    cluster.crash_leader(1);
    assert_eq!(cluster.call(catalog.consume_value("a".into())), Ok((Some(1), Some(1))));
    cluster.upgrade_to_same_module(catalog).unwrap();
    assert_eq!(cluster.call(catalog.consume_value("a".into())), Ok((Some(2), None)));
    cluster.send(catalog.publish_value("a".into(), 5));
    assert_eq!(cluster.call(catalog.consume_value("a".into())), Ok((Some(3), Some(5))));

    assert_eq!(cluster.call(catalog.remove_topic("a".into())), Ok(Some(vec![4, 5])));
    cluster.upgrade_to_same_module(catalog).unwrap();
    cluster.run_until_idle();
    assert_eq!(cluster.inspect(catalog).tables.collection_entry_count, 0);
}

#[test]
fn reference_used_as_a_key_stays_alive_and_keeps_its_name() {
    let (mut cluster, catalog) = create_catalog();
    let owner: CatalogRef = cluster.spawn("test_catalog", &());
    let product = cluster.call(owner.create_product(3)).unwrap();
    for expected in [true, false] {
        assert_eq!(cluster.call(catalog.add_member(product.into())), Ok(expected));
        cluster.run_until_idle();
    }
    cluster.release_reference(product);
    cluster.run_until_idle();
    let member = cluster.call(catalog.pop_member()).unwrap().unwrap();
    assert_eq!(cluster.call(member.cast::<ProductRef>().get_stock()), Ok(3));
}

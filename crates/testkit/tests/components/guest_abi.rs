//! `docs/guest-abi.md` is enough to write a component without the SDK.

use vatwork_abi::Syscall;

use crate::support::*;

const MANUAL: &str = include_str!("../../../../docs/guest-abi.md");

#[test]
fn example_module_spawns_and_answers_a_call() {
    let source = MANUAL.split("```").find_map(|block| block.strip_prefix("wat")).unwrap();
    let mut cluster = TestCluster::new(1);
    let module = cluster.upload_wasm(wat::parse_str(source).unwrap());
    let spawn = cluster.get_spawner().spawn::<CounterRef>(module, &(), Default::default());
    let root = cluster.call(spawn).unwrap().root;
    assert_eq!(cluster.call(root.get()), Ok(42));
}

#[test]
fn every_syscall_is_documented_with_its_number() {
    let decode_syscall =
        |number| postcard::from_bytes::<Syscall>(&[&[number][..], &[0; 16]].concat());
    assert!(decode_syscall(0).is_ok());
    for number in 0..128 {
        let Ok(syscall) = decode_syscall(number) else { continue };
        let name = format!("{syscall:?}").split(' ').next().unwrap().to_owned();
        assert!(MANUAL.contains(&format!("| {number} | `{name}` |")), "{name} has number={number}");
    }
}

//! Keeps spawning descendants in all shards, so that `terminate --tree` meets spawns in flight.

use vatwork_sdk::prelude::*;

const CHILD_COUNT: u32 = 3;
const SPAWN_INTERVAL: Duration = Duration::from_millis(150);

#[data]
pub struct TreeNode {
    spawner: SpawnerRef,
    module: ModuleHash,
    tree: String,
    height: u32,
}

#[object]
impl TreeNode {
    /// Every descendant has the label `tree`, and is at most `height` levels below this component.
    #[init]
    fn new(spawner: SpawnerRef, module: ModuleHash, tree: String, height: u32) -> Self {
        if height > 0 {
            set_timer(Duration::ZERO, Self::handlers().spawn_child(0));
        }
        Self { spawner, module, tree, height }
    }

    /// A component at an even height exits after its last spawn, which leaves orphans.
    #[timer]
    fn spawn_child(&self, index: u32) {
        let Self { spawner, module, height, .. } = *self;
        let arguments = arguments! {
            spawner: spawner, module: module, tree: self.tree.clone(), height: height - 1
        };
        let labels = [("tree".into(), self.tree.clone())].into();
        let options = SpawnOptions { labels, ..Default::default() };
        spawner.spawn::<TreeNodeRef>(module, &arguments, options).send();
        if index + 1 < CHILD_COUNT {
            set_timer(SPAWN_INTERVAL, Self::handlers().spawn_child(index + 1));
        } else if height % 2 == 0 {
            exit("all children were spawned");
        }
    }

    pub fn get_height(&self) -> u32 {
        self.height
    }
}

component!(TreeNode);

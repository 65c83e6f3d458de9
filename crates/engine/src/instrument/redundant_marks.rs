//! Finds the stores whose card an earlier barrier of the same function has certainly marked.
//!
//! Cards are cleared only between deliveries. So a mark covers a later store if both use the same
//! local and offset, every path to the store passes the mark, and no such path sets the local after
//! it. Positions are indexes of operators in the function.

use rustc_hash::FxHashMap;
use wasmparser::{
    BlockType, ContType, FrameKind, FuncType, FunctionBody, ModuleArity, Operator, RefType, SubType,
};
use wasmtime::Result;

/// A block, a loop, a branch of an `if`, or the function's body.
#[derive(Clone, Copy, Default)]
struct Scope {
    /// The positions of the first operator inside it, and inside the innermost loop that contains that.
    start: usize,
    loop_start: usize,
}

#[derive(Clone, Copy)]
struct Mark {
    position: usize,
    scope_index: usize,
}

#[derive(Default)]
pub(crate) struct MarkTracker {
    /// Of the next operator.
    position: usize,
    /// Outermost first.
    scopes: Vec<Scope>,
    /// The top of the operand stack: for a copy of a local, its index and the position after the read.
    operands: Vec<Option<(u32, usize)>>,
    /// The position after each local's latest assignment so far, and after its last in the function.
    latest_assignments: FxHashMap<u32, usize>,
    final_assignments: FxHashMap<u32, usize>,
    /// By local and offset.
    marks: FxHashMap<(u32, u64), Mark>,
}

impl MarkTracker {
    pub fn new(body: &FunctionBody<'_>) -> Result<Self> {
        let mut final_assignments = FxHashMap::default();
        for (end, operator) in (1..).zip(body.get_operators_reader()?) {
            if let Operator::LocalSet { local_index } | Operator::LocalTee { local_index } =
                operator?
            {
                final_assignments.insert(local_index, end);
            }
        }
        Ok(Self { scopes: vec![Scope::default()], final_assignments, ..Self::default() })
    }

    fn is_unchanged_since(&self, local: u32, position: usize) -> bool {
        self.latest_assignments.get(&local).is_none_or(|end| *end <= position)
    }

    /// Returns whether the caller must mark the card at `offset` from an operand of the next operator.
    /// `depth` is 0 for the top operand.
    pub fn claim_mark(&mut self, depth: usize, offset: u64) -> bool {
        let operand = self.operands.iter().nth_back(depth).copied().flatten();
        let Some((local, _)) = operand.filter(|(local, end)| self.is_unchanged_since(*local, *end))
        else {
            return true;
        };
        if self.marks.get(&(local, offset)).is_some_and(|mark| self.is_mark_valid(local, *mark)) {
            return false;
        }
        let mark = Mark { position: self.position, scope_index: self.scopes.len() - 1 };
        self.marks.insert((local, offset), mark);
        true
    }

    fn is_mark_valid(&self, local: u32, Mark { position, scope_index }: Mark) -> bool {
        let is_scope_open =
            self.scopes.get(scope_index).is_some_and(|scope| scope.start <= position);
        // In a loop that began after the mark, an assignment further on can precede this store.
        let is_safe_from_loops = self.get_loop_start() <= position
            || self.final_assignments.get(&local).is_none_or(|end| *end <= position);
        is_scope_open && is_safe_from_loops && self.is_unchanged_since(local, position)
    }

    fn get_loop_start(&self) -> usize {
        self.scopes.last().map_or(0, |scope| scope.loop_start)
    }

    /// Call it for each operator of the valid function, in order.
    pub fn record_operator(&mut self, operator: &Operator<'_>) {
        use Operator::*;
        self.position += 1;
        let (start, loop_start) = (self.position, self.get_loop_start());
        if matches!(operator, Else | End) {
            self.scopes.pop();
        }
        match operator {
            Block { .. } | If { .. } | Else => self.scopes.push(Scope { start, loop_start }),
            Loop { .. } => self.scopes.push(Scope { start, loop_start: start }),
            _ => {}
        }
        let is_control = matches!(operator, Block { .. } | Loop { .. } | If { .. } | Else | End);
        let Some((pop_count, push_count)) =
            operator.operator_arity(&NoModule).filter(|_| !is_control)
        else {
            return self.operands.clear();
        };
        self.operands.truncate(self.operands.len().saturating_sub(pop_count as usize));
        if let LocalSet { local_index } | LocalTee { local_index } = operator {
            self.latest_assignments.insert(*local_index, self.position);
        }
        let operand = match operator {
            LocalGet { local_index } | LocalTee { local_index } => {
                Some((*local_index, self.position))
            }
            _ => None,
        };
        self.operands.extend((0..push_count).map(|_| operand));
    }
}

/// Leaves the arity of calls and branches unknown.
struct NoModule;

impl ModuleArity for NoModule {
    fn sub_type_at(&self, _: u32) -> Option<&SubType> {
        None
    }

    fn tag_type_arity(&self, _: u32) -> Option<(u32, u32)> {
        None
    }

    fn type_index_of_function(&self, _: u32) -> Option<u32> {
        None
    }

    fn func_type_of_cont_type(&self, _: &ContType) -> Option<&FuncType> {
        None
    }

    fn sub_type_of_ref_type(&self, _: &RefType) -> Option<&SubType> {
        None
    }

    fn control_stack_height(&self) -> u32 {
        0
    }

    fn label_block(&self, _: u32) -> Option<(BlockType, FrameKind)> {
        None
    }
}

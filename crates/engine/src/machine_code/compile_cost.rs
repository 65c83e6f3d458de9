//! Refuses a module that would take too much memory or time to compile.
//!
//! Compilation cannot be interrupted, and its cost is not linear in a module's size: it grows with a
//! function's blocks times its live values. One unit of cost is a plain instruction, which takes
//! about 450 bytes while its function is being compiled. `journal/design/limits.md` has the measurements.

use wasmparser::{
    FuncValidator, FunctionBody, Operator, Parser, Payload, ValidPayload, Validator,
    ValidatorResources, WasmFeatures,
};
use wasmtime::{Result, bail};

const MAX_FUNCTION_COST: u64 = 300_000;
const MAX_MODULE_COST: u64 = 12_000_000;
const MAX_FUNCTION_COUNT: u64 = 16_384;
const MAX_DATA_SEGMENT_COUNT: u64 = 1024;
/// For each section other than code, data and custom ones. Types and elements also become code.
const MAX_SECTION_BYTES: u64 = 64 << 10;
const BLOCK_COST: u64 = 8;
/// This many values that are live in one block cost one unit.
const LIVE_VALUES_PER_UNIT: u64 = 14;

fn check_limit(parameter: &str, value: u64, limit: u64) -> Result<()> {
    if value > limit {
        bail!("it is too costly to compile: {parameter}={value} exceeds limit={limit}");
    }
    Ok(())
}

/// Returns how many of the module's functions can be compiled at once in the memory that one
/// function at the limit would take.
pub(crate) fn check_compile_cost(wasm: &[u8]) -> Result<usize> {
    let mut validator = Validator::new_with_features(WasmFeatures::all());
    let (mut module_cost, mut max_function_cost) = (0, 1);
    for payload in Parser::new(0).parse_all(wasm) {
        let payload = payload?;
        check_section(&payload)?;
        if let ValidPayload::Func(function, body) = validator.payload(&payload)? {
            let parameter = format!("function_index={} cost", function.index);
            let cost = estimate_function_cost(function.into_validator(Default::default()), &body)?;
            check_limit(&parameter, cost, MAX_FUNCTION_COST)?;
            module_cost += cost;
            max_function_cost = max_function_cost.max(cost);
            check_limit("module_cost", module_cost, MAX_MODULE_COST)?;
        }
    }
    Ok((MAX_FUNCTION_COST / max_function_cost) as usize)
}

fn check_section(payload: &Payload<'_>) -> Result<()> {
    match payload {
        Payload::CodeSectionStart { count, .. } => {
            check_limit("function_count", (*count).into(), MAX_FUNCTION_COUNT)
        }
        Payload::DataSection(segments) => {
            check_limit("data_segment_count", segments.count().into(), MAX_DATA_SEGMENT_COUNT)
        }
        Payload::CustomSection(_) => Ok(()),
        _ => payload.as_section().map_or(Ok(()), |(id, range)| {
            check_limit(&format!("section_id={id} bytes"), range.len() as u64, MAX_SECTION_BYTES)
        }),
    }
}

/// Assumes that every local and stack slot is live in every block. Stops once above the limit.
fn estimate_function_cost(
    mut validator: FuncValidator<ValidatorResources>,
    body: &FunctionBody<'_>,
) -> Result<u64> {
    validator.read_locals(&mut body.get_binary_reader())?;
    let local_count = u64::from(validator.len_locals());
    let (mut cost, mut block_count, mut stack_height) = (0, 0, 0);
    for (instruction_count, item) in
        (1..).zip(body.get_operators_reader()?.into_iter_with_offsets())
    {
        let (operator, offset) = item?;
        validator.op(offset, &operator)?;
        block_count += count_blocks(&operator);
        stack_height = stack_height.max(u64::from(validator.operand_stack_height()));
        let value_count = local_count + stack_height;
        cost = instruction_count
            + value_count
            + block_count * (BLOCK_COST + value_count / LIVE_VALUES_PER_UNIT);
        if cost > MAX_FUNCTION_COST {
            break;
        }
    }
    Ok(cost)
}

/// About how many basic blocks the compiler creates for `operator`, fuel checks included.
fn count_blocks(operator: &Operator<'_>) -> u64 {
    match operator {
        Operator::CallIndirect { .. }
        | Operator::ReturnCallIndirect { .. }
        | Operator::TableGet { .. }
        | Operator::MemoryCopy { .. }
        | Operator::MemoryFill { .. }
        | Operator::MemoryInit { .. } => 6,
        Operator::Loop { .. } => 4,
        Operator::If { .. } => 2,
        Operator::BrTable { targets } => 1 + u64::from(targets.len()),
        Operator::Block { .. }
        | Operator::BrIf { .. }
        | Operator::Call { .. }
        | Operator::RefFunc { .. }
        | Operator::MemoryGrow { .. } => 1,
        _ => 0,
    }
}

#include "compiler/jit/value_uses.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "base/error.h"

namespace ringcheck::compiler {

ValueUses::ValueUses(const ir::Function& function)
    : blocks(function.blocks_in_order()),
      sources(function.blocks.size()),
      values(function.instructions.size(), {.block = UINT32_MAX}) {
  std::vector<uint32_t> index_of(function.blocks.size(), UINT32_MAX);
  std::map<uint32_t, uint32_t> loops;  // The last block that jumps back to each.
  for (uint32_t index = 0; index < blocks.size(); ++index) {
    index_of[blocks[index]->number] = index;
    for (const ir::Operand value : blocks[index]->code)
      values[value].block = values[value].last_block = index;
    for (const ir::Block* target : blocks[index]->targets) {
      ++sources[target->number];
      if (index_of[target->number] <= index) loops[index_of[target->number]] = index;
    }
  }
  for (uint32_t index = blocks.size(); index-- > 0;) {
    for (size_t at = blocks[index]->code.size(); at-- > 0;) {
      const ir::Instruction& user = function.instructions[blocks[index]->code[at]];
      if (!has_effect(user.op) && values[blocks[index]->code[at]].count == 0) continue;
      for (const ir::Operand operand : user.operands) {
        if (ir::is_constant(operand)) continue;
        OfValue& value = values[operand];
        ensure(value.block <= index, "a value is made before it is used");
        ++value.count;
        value.last_block = std::max(value.last_block, index);
        const bool tests = user.op == ir::Opcode::kBranch || user.op == ir::Opcode::kSelect;
        value.is_only_tested = tests && operand == user.operands[0] && value.count == 1 &&
                               !value.leaves_block() && is_comparison(function.instructions[operand].op);
      }
    }
  }
  for (OfValue& value : values) {
    if (value.count == 0 || !value.leaves_block()) continue;
    for (auto loop = loops.upper_bound(value.block); loop != loops.end() && loop->first <= value.last_block;
         ++loop)
      value.last_block = std::max(value.last_block, loop->second);
  }
}

}  // namespace ringcheck::compiler

// Where the values of a function are used, for a compiler that takes its blocks in order.
//
// A value needs its place from its instruction to the end of `last_block`. No run needs it in an earlier
// block, since its own dominates each use and dominates no earlier one. And `last_block` is moved on until no
// later block jumps back between the two.
#pragma once

#include "compiler/jit/ir.h"

namespace ringcheck::compiler {

struct ValueUses {
  struct OfValue {
    bool leaves_block() const { return last_block != block; }

    uint32_t count = 0;  // By instructions that have an effect, or are used themselves.
    uint32_t block = 0;  // This and the next are indices into `blocks`.
    uint32_t last_block = 0;
    // A comparison whose only use is that a branch or a select of its block goes by it.
    bool is_only_tested = false;
  };

  explicit ValueUses(const ir::Function& function);

  std::vector<const ir::Block*> blocks;
  std::vector<uint32_t> sources;  // By a block's number: how many ways lead to it.
  std::vector<OfValue> values;
};

}  // namespace ringcheck::compiler

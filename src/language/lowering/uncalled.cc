#include "language/lowering/uncalled.h"

namespace ringcheck::language {
namespace {

bool is_cover(const Statement& statement) {
  if (statement.kind != Statement::kCall) return false;
  const Node& call = statement.operands[0];
  return call.name.text == "cover" && !call.children.empty() && call.children[0].kind == Node::kString;
}

void mark_routine(ProgramBuilder& builder, const Routine& routine);

void mark_block(ProgramBuilder& builder, const Block& block, bool is_uncalled) {
  for (const Statement& statement : block) {
    if (statement.kind == Statement::kRoutine) {
      mark_routine(builder, *statement.routine);
    } else if (is_uncalled && statement.kind != Statement::kConst) {
      builder.statement_mark(statement.where);
      if (is_cover(statement)) builder.goal_mark(statement.operands[0].children[0].name);
    }
    for (const Arm& arm : statement.arms) mark_block(builder, arm.body, is_uncalled);
  }
}

void mark_routine(ProgramBuilder& builder, const Routine& routine) {
  mark_block(builder, routine.body, !builder.inlined.contains(&routine));
}

}  // namespace

void mark_uncalled_routines(ProgramBuilder& builder, const std::vector<Declaration>& declarations) {
  for (const Declaration& declaration : declarations) {
    if (declaration.where.file != 0) continue;
    if (declaration.kind == Declaration::kRoutine) mark_routine(builder, *declaration.routine);
    mark_block(builder, declaration.body, false);
  }
}

}  // namespace ringcheck::language

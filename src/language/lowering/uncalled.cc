#include "language/lowering/uncalled.h"

#include <fmt/format.h>

#include <functional>
#include <set>

#include "language/syntax/diagnostics.h"

namespace ringcheck::language {
namespace {

// It does not enter the routines that the block declares.
void for_each_statement(const Block& block, const std::function<void(const Statement&)>& visit) {
  for (const Statement& statement : block) {
    visit(statement);
    for (const Arm& arm : statement.arms) for_each_statement(arm.body, visit);
  }
}

void add_called_names(const Node& node, std::vector<std::string>& names) {
  if (node.kind == Node::kCall) names.push_back(node.name.text);
  for (const Node& part : node.owner) add_called_names(part, names);
  for (const Node& part : node.children) add_called_names(part, names);
}

void add_called_names(const Block& block, std::vector<std::string>& names) {
  for_each_statement(block, [&](const Statement& statement) {
    for (const Node& operand : statement.operands) add_called_names(operand, names);
    if (statement.binding && statement.binding->value)
      add_called_names(statement.binding->value.value(), names);
    for (const Arm& arm : statement.arms) {
      if (arm.condition) add_called_names(*arm.condition, names);
    }
  });
}

bool is_progress(const Statement& statement, const Scope& scope) {
  return statement.kind == Statement::kProgress ||
         (statement.kind == Statement::kCall && statement.operands[0].name.text == "progress" &&
          (statement.is_fair || scope.find("progress", Symbol::kRoutine) == nullptr));
}

bool is_known(const Node& index, const Scope& scope, const std::string& unknown) {
  if (index.is_bare_name())
    return index.name.text != unknown && scope.find(index.name.text, Symbol::kConstant) != nullptr;
  return (index.kind == Node::kNumber || index.kind == Node::kOperator) &&
         std::ranges::all_of(index.children,
                             [&](const Node& part) { return is_known(part, scope, unknown); });
}

// A library's spare routines are there for other variants, but a cover says that something must happen.
void mark_as_unreached(ProgramBuilder& builder, const Statement& statement, bool is_of_library) {
  if (statement.kind == Statement::kConst || statement.kind == Statement::kRoutine) return;
  if (!is_of_library) builder.statement_mark(statement.where);
  if (!is_of_library && !builder.program.old.infers_intent && is_progress(statement, builder.globals))
    refuse(statement.where, "nothing calls the routine of this 'progress', so no run could serve its goal");
  if (statement.kind != Statement::kCall) return;
  const Node& call = statement.operands[0];
  if (call.name.text == "cover" && !call.children.empty() && call.children[0].kind == Node::kString)
    builder.goal_mark(call.children[0].name);
}

}  // namespace

std::set<std::string> goals_named_in(ProgramBuilder& builder, const Block& block, const Scope& scope,
                                     const std::string& unknown) {
  std::set<std::string> goals;
  std::set<const Routine*> seen;
  for (std::vector<const Block*> left = {&block}; !left.empty();) {
    const Block& body = *left.back();
    left.pop_back();
    for_each_statement(body, [&](const Statement& statement) {
      if (!is_progress(statement, scope)) return;
      if (statement.kind == Statement::kProgress) {
        goals.emplace();
      } else if (const std::vector<Node>& names = statement.operands[0].children;
                 names.size() == 1 && names[0].is_unowned()) {
        std::string name = names[0].name.text;
        for (const Node& index : names[0].children) {
          name += "[";
          if (&body != &block || !is_known(index, scope, unknown)) break;
          name += fmt::format("{}]", builder.constant(index, scope));
        }
        goals.insert(std::move(name));
      }
    });
    std::vector<std::string> called;
    add_called_names(body, called);
    for (const std::string& name : called) {
      if (const Symbol* symbol = scope.find(name, Symbol::kRoutine);
          symbol && seen.insert(symbol->routine).second)
        left.push_back(&symbol->routine->body);
    }
  }
  return goals;
}

void mark_uncalled_routines(ProgramBuilder& builder, const std::vector<Declaration>& declarations) {
  std::multimap<std::string, const Routine*> uncalled;
  std::vector<std::string> called;
  std::set<uint32_t> protocols = {0};
  const auto add = [&](const Routine* routine) {
    if (builder.inlined.contains(routine)) return add_called_names(routine->body, called);
    if (routine != nullptr) uncalled.emplace(routine->name.text, routine);
  };
  for (const Declaration& declaration : declarations) {
    if (declaration.kind == Declaration::kProcess || declaration.kind == Declaration::kService)
      protocols.insert(declaration.where.file);
    add(declaration.routine.get());
    for_each_statement(declaration.body, [&](const Statement& statement) { add(statement.routine.get()); });
    add_called_names(declaration.body, called);
  }
  // A call within an empty range is not inlined, but constants have switched it off.
  for (size_t next = 0; next < called.size(); ++next) {
    while (const auto found = uncalled.extract(called[next])) add_called_names(found.mapped()->body, called);
  }
  for (const auto& [name, routine] : uncalled) {
    const bool is_of_library = !protocols.contains(routine->name.where.file);
    for_each_statement(routine->body,
                       [&](const Statement& each) { mark_as_unreached(builder, each, is_of_library); });
  }
}

}  // namespace ringcheck::language

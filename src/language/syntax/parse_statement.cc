#include "language/syntax/diagnostics.h"
#include "language/syntax/parser.h"

namespace ringcheck::language {
namespace {

constexpr std::string_view kGivesValue = "gives a value; to repeat statements, use `for (i in 0..3) { }`";
constexpr std::pair<std::string_view, std::string_view> kUsages[] = {
    {"atomic", "takes a block, as in `atomic { x += 1; }` or `atomic (a_lock) { x += 1; }`"},
    {"assume", "takes its condition in parentheses, as in `assume(x < 3);`"},
    {"fair", "goes before `progress` or `abort`, as in `fair progress;` or `fair progress(turn[1]);`"},
    {"forall", kGivesValue},
    {"exists", kGivesValue},
    {"struct", "belongs at top level"},
    {"enum", "belongs at top level"},
    {"may_abort", "belongs at top level, where `may_abort loss > 0 in THREAD;` is for one thread"},
    {"exempt", "belongs at top level"},
    {"lock", "declares a lock, and belongs at top level; `atomic (NAME) { }` takes it"},
};

}  // namespace

Block Parser::block(bool may_hold_routines) {
  const Location start = peek().where;
  const Nested nested(block_depth_, start, "blocks");
  expect("{");
  Block statements;
  while (!accept("}")) {
    if (peek().kind == Token::kEnd) {
      refuse(start, "this '{{' has no closing '}}'");
    }
    if (!accept(";")) {
      statements.push_back(statement(may_hold_routines));
    }
  }
  return statements;
}

Statement Parser::statement(bool may_be_routine) {
  Statement statement{.where = peek().where};
  if (accept("fn")) {
    if (!may_be_routine) {
      refuse(statement.where, "a routine belongs at top level, or among a process's top-level statements");
    }
    statement.kind = Statement::kRoutine;
    statement.routine = routine();
  } else if (!compound_statement(statement)) {
    simple_statement(statement);
    expect(";");
  }
  return statement;
}

// Whether a block follows the next word, or the parentheses behind that.
bool Parser::block_follows() const {
  size_t ahead = 1;
  for (int open = 0; (open > 0 || (ahead == 1 && at("(", 1))) && peek(ahead).kind != Token::kEnd; ++ahead) {
    open += at("(", ahead) ? 1 : at(")", ahead) ? -1 : 0;
  }
  return at("{", ahead);
}

bool Parser::compound_statement(Statement& statement) {
  const auto arm = [&](bool has_condition) {
    Arm& added = statement.arms.emplace_back();
    if (has_condition) {
      added.condition = parenthesized();
    }
    added.body = block();
  };
  if (accept("if")) {
    statement.kind = Statement::kIf;
    arm(true);
    while (statement.arms.back().condition && accept("else")) {
      arm(accept("if"));
    }
  } else if (at("while") || at("loop")) {
    statement.kind = Statement::kLoop;
    arm(take().text == "while");
  } else if (accept("for")) {
    statement.kind = Statement::kFor;
    expect("(");
    statement.binding = std::make_unique<Binding>(Binding{.name = name()});
    expect("in");
    statement.operands.push_back(expression());
    expect("..");
    statement.operands.push_back(expression());
    expect(")");
    arm(false);
  } else if (at("atomic") && block_follows()) {
    take();
    statement.kind = Statement::kAtomic;
    if (accept("(")) {
      statement.operands.push_back(element());
      expect(")");
    }
    arm(false);
  } else if (accept("choose")) {
    statement.kind = Statement::kChoose;
    expect("{");
    do {
      expect("when");
      statement.arms.push_back({guard(), block()});
    } while (!accept("}"));
  } else {
    return false;
  }
  return true;
}

void Parser::simple_statement(Statement& statement) {
  statement.is_fair = (at("abort", 1) || (at("progress", 1) && (at(";", 2) || at("(", 2)))) && accept("fair");
  if (accept("var")) {
    statement.kind = Statement::kVar;
    statement.binding = std::make_unique<Binding>(storage());
  } else if (peek(1).kind == Token::kWord && accept("const")) {
    statement.kind = Statement::kConst;
    statement.binding = std::make_unique<Binding>(constant());
  } else if (accept("await")) {
    statement.kind = Statement::kAwait;
    statement.operands.push_back(parenthesized());
  } else if (accept("return")) {
    statement.kind = Statement::kReturn;
    if (!at(";")) {
      statement.operands.push_back(expression());
    }
  } else if (accept("break")) {
    statement.kind = Statement::kBreak;
  } else if (accept("continue")) {
    statement.kind = Statement::kContinue;
  } else if (accept("abort")) {
    statement.kind = Statement::kAbort;
    if (accept("(")) {
      if (at(")")) refuse(peek().where, "write `abort;`, with no parentheses");
      do {
        statement.operands.push_back(expression());
      } while (accept(","));
      expect(")");
    }
    if (accept("for")) statement.goal = std::make_unique<Node>(expression());
  } else if (accept("mfence")) {
    statement.kind = Statement::kFence;
  } else if (at(";", 1) && accept("load_fence")) {
    statement.kind = Statement::kLoadFence;
  } else if (at(";", 1) && accept("store_fence")) {
    statement.kind = Statement::kStoreFence;
  } else if (at(";", 1) && accept("progress")) {
    statement.kind = Statement::kProgress;
  } else {
    assignment_or_call(statement);
  }
}

void Parser::assignment_or_call(Statement& statement) {
  if (peek().kind != Token::kWord || at("else") || at("when")) {
    expected("a statement");
  }
  const std::string first = peek().text;
  const auto hint = [&] {
    return suggestion(first,
                      {"var", "const", "if", "while", "loop", "for", "await", "choose", "return", "break",
                       "continue", "abort", "mfence", "load_fence", "store_fence", "progress", "atomic"});
  };
  // None of these words is reserved, so each is a mistake only where no call or assignment can be meant.
  const auto explain = [&] {
    for (const auto& [word, usage] : kUsages) {
      if (first == word) {
        refuse(statement.where, "'{}' {}", word, usage);
      }
    }
  };
  if (at("(", 1)) {
    if (at("in", 3)) {
      explain();
    }
    statement.kind = Statement::kCall;
    statement.operands.push_back(call());
    if (at("{")) {
      explain();
    }
    if (at("{") && !hint().empty()) {
      refuse(statement.where, "unknown statement '{}'{}", first, hint());
    }
    return;
  }
  statement.kind = Statement::kAssign;
  statement.operands.push_back(reference());
  if (!at("=") && !at("+=") && !at("-=")) {
    if (statement.operands[0].is_bare_name() && peek().kind == Token::kWord) {
      explain();
    }
    if (statement.operands[0].is_bare_name() && !hint().empty()) {
      refuse(statement.where, "unknown statement '{}'{}", first, hint());
    }
    expected(at("+") || at("-") ? "'=', '+=' or '-=' (there is no '++' or '--')" : "'=', '+=' or '-='");
  }
  statement.op = at("+=") ? Op::kAdd : at("-=") ? Op::kSub : Op::kConst;
  take();
  statement.operands.push_back(expression());
}

Binding Parser::storage(bool is_word) {
  Binding binding{.name = name()};
  while (accept("[")) {
    if (binding.shape.size() == 2) {
      refuse(last_location(), "an array has at most 2 dimensions");
    }
    binding.shape.push_back(expression());
    expect("]");
  }
  if (at("=") || at(";")) {
    refuse(binding.name.where, "'{0}' needs a type, as in `{0}: 0..3` or `{0}: bool`", binding.name.text);
  }
  expect(":");
  binding.type = type();
  const auto memory_kind = [&] {
    if (is_word && !binding.device && !binding.persistent) {
      binding.device = accept("device");
      binding.persistent = !binding.device && accept("persistent");
    }
  };
  memory_kind();
  if (accept("=")) {
    binding.value = expression();
    memory_kind();
  }
  return binding;
}

Binding Parser::constant() {
  Binding binding{.name = name()};
  expect("=");
  binding.value = expression();
  return binding;
}

std::unique_ptr<Routine> Parser::routine() {
  auto routine = std::make_unique<Routine>();
  routine->name = name();
  expect("(");
  if (!at(")")) {
    do {
      Binding parameter{.name = name()};
      expect(":");
      parameter.type = type();
      routine->parameters.push_back(std::move(parameter));
    } while (accept(","));
  }
  expect(")");
  if (accept("->")) {
    routine->result = type();
  }
  routine->body = block();
  routine->end = last_location();
  return routine;
}

}  // namespace ringcheck::language

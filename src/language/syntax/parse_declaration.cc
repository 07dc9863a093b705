#include <algorithm>

#include "language/syntax/diagnostics.h"
#include "language/syntax/parser.h"

namespace ringcheck::language {
namespace {

// In the order of Declaration::Kind.
const std::vector<std::string>& keywords() {
  static const std::vector<std::string> kWords = {
      "import",  "param",   "const", "enum",      "require", "fabric", "host",     "qp",          "stream",
      "process", "service", "fn",    "invariant", "final",   "cover",  "receives", "completions", "region",
      "struct",  "lock",    "timer", "may_abort", "exempt",  "fair",   "recover"};
  return kWords;
}

}  // namespace

std::vector<Declaration> parse(std::string_view text, uint32_t file) {
  return Parser(tokenize(text, file)).file();
}

std::vector<Declaration> Parser::file() {
  std::vector<Declaration> declarations;
  while (peek().kind != Token::kEnd) {
    if (!accept(";")) {
      declarations.push_back(declaration());
    }
  }
  return declarations;
}

Declaration Parser::declaration() {
  if (peek().kind != Token::kWord) expected("a declaration");
  const Token& keyword = take();
  const auto found = std::ranges::find(keywords(), keyword.text);
  if (found == keywords().end()) {
    refuse(keyword.where, "unknown declaration '{}'{}", keyword.text,
           suggestion_or_list(keyword.text, keywords()));
  }
  Declaration result{.kind = static_cast<Declaration::Kind>(found - keywords().begin()),
                     .where = keyword.where};
  switch (result.kind) {
    case Declaration::kEnum:
      result.name = name();
      members(result);
      return result;
    case Declaration::kRegion:
      owned_head(result);
      members(result);
      return result;
    case Declaration::kFabric:
      result.settings = settings();
      return result;
    case Declaration::kHost:
      host(result);
      return result;
    case Declaration::kRecord:
      record(result);
      return result;
    case Declaration::kQueuePair:
      queue_pair(result);
      return result;
    case Declaration::kRecover:
      result.recovers = true;
      result.kind = accept("service") ? Declaration::kService : Declaration::kProcess;
      result.name = {"recover", keyword.where};
      [[fallthrough]];
    case Declaration::kProcess:
    case Declaration::kService:
      thread(result);
      return result;
    case Declaration::kRoutine:
      result.routine = routine();
      return result;
    case Declaration::kImport:
      result.name = string();
      break;
    case Declaration::kParam:
      parameter(result);
      break;
    case Declaration::kConst:
      result.bindings.push_back(constant());
      break;
    case Declaration::kRequire:
      result.value = expression();
      result.name = accept(",") ? string() : Name{};
      break;
    case Declaration::kStream:
      stream(result);
      break;
    case Declaration::kCover:
      result.name = string();
      expect(":");
      [[fallthrough]];
    case Declaration::kInvariant:
    case Declaration::kFinal:
      result.value = expression();
      break;
    case Declaration::kReceives:
    case Declaration::kCompletions:
      shared_queue(result);
      break;
    case Declaration::kLock:
      owned_head(result);
      break;
    case Declaration::kTimer:
      timer(result);
      break;
    case Declaration::kMayAbort:
      permission(result);
      break;
    case Declaration::kExempt:
      exemption(result);
      break;
    case Declaration::kFairFinish:
      expect("finish");
      break;
  }
  expect(";");
  return result;
}

void Parser::parameter(Declaration& declaration) {
  Binding binding{.name = name()};
  if (accept(":")) {
    binding.type = type();
  }
  expect("=");
  binding.value = expression();
  declaration.bindings.push_back(std::move(binding));
}

void Parser::stream(Declaration& declaration) {
  array_head(declaration);
  expect(":");
  declaration.value = expression();
  declaration.unordered = accept("unordered");
}

void Parser::permission(Declaration& declaration) {
  if (at(";"))
    refuse(declaration.where, "'may_abort' says after which faults, as in `may_abort link_failures > 1;`");
  declaration.value = expression();
  while (accept(declaration.threads.empty() ? "in" : ",")) declaration.threads.push_back(element());
}

void Parser::shared_queue(Declaration& declaration) {
  owned_head(declaration);
  expect(":");
  declaration.value = expression();
  if (declaration.kind == Declaration::kReceives && accept("=")) {
    declaration.posted = expression();
  }
}

void Parser::timer(Declaration& declaration) {
  owned_head(declaration);
  while (accept(declaration.outlasts.empty() ? "outlasts" : ",")) declaration.outlasts.push_back(element());
}

void Parser::exemption(Declaration& declaration) {
  if ((at("goal") || at("stream") || at("process")) && peek(1).kind == Token::kWord && !at("when", 1))
    declaration.name = name();
  if (at("[", 1) && at("in", 3)) {
    declaration.threads.push_back({.kind = Node::kReference, .where = peek().where, .name = name()});
    take();
    declaration.index = name();
    take();
    declaration.count = expression();
    expect("]");
  } else {
    declaration.threads.push_back(element());
  }
  if (accept("when")) declaration.value = expression();
}

void Parser::members(Declaration& declaration) {
  expect("{");
  do {
    declaration.members.push_back(name());
  } while (accept(",") && !at("}"));
  expect("}");
}

void Parser::host(Declaration& declaration) {
  array_head(declaration);
  declaration.crashes = accept("crashes");
  expect("{");
  while (!accept("}")) {
    if (!accept("mem")) {
      expected("'mem' or '}'");
    }
    declaration.bindings.push_back(storage(true));
    expect(";");
  }
}

void Parser::record(Declaration& declaration) {
  declaration.name = name();
  expect("{");
  do {
    Binding field{.name = name()};
    expect(":");
    field.type = type();
    expect(";");
    declaration.bindings.push_back(std::move(field));
  } while (!accept("}"));
}

void Parser::queue_pair(Declaration& declaration) {
  array_head(declaration);
  expect(":");
  declaration.hosts.push_back(element());
  expect("<->");
  declaration.hosts.push_back(element());
  if (at("{")) {
    declaration.settings = settings();
  } else {
    expect(";");
  }
}

void Parser::thread(Declaration& declaration) {
  owned_head(declaration);
  declaration.body = block(true);
  declaration.end = last_location();
}

void Parser::owned_head(Declaration& declaration) {
  array_head(declaration);
  expect("on");
  declaration.hosts.push_back(element());
}

void Parser::array_head(Declaration& declaration) {
  if (!declaration.recovers || (!at("on") && !at("["))) {
    declaration.name = name();
  }
  if (!accept("[")) {
    return;
  }
  if (at("in", 1)) {
    declaration.index = name();
    take();
  }
  declaration.count = expression();
  expect("]");
}

std::vector<Setting> Parser::settings() {
  std::vector<Setting> settings;
  expect("{");
  while (!accept("}")) {
    Name key = name();
    expect("=");
    settings.push_back({std::move(key), at("{") ? list() : expression()});
    expect(";");
  }
  return settings;
}

}  // namespace ringcheck::language

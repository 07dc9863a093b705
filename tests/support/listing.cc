#include "support/listing.h"

#include <fmt/format.h>

#include <algorithm>

#include "language/evaluate.h"
#include "language/syntax/operators.h"
#include "language/tables/settings.h"

namespace ringcheck {
namespace {

std::string settings_of(const auto& rows, const auto& owner) {
  std::string text;
  for (const auto& row : rows) {
    text += fmt::format(" {}:{}", row.name, row.field.get(owner));
  }
  return text;
}

class Printer {
 public:
  Printer(const Program& program, const Thread* thread) : program_(program), thread_(thread) {}

  std::string variable(size_t id) const { return fmt::format("{}${}", thread_->variables[id].name, id); }

  std::string expr(ExprId id) const {
    if (id == kNone) {
      return "";
    }
    const Expr& e = program_.exprs[id];
    // clang-format off
    switch (e.op) {
      case Op::kConst: return std::to_string(e.value);
      case Op::kVar: return variable(e.value) + subscript(e.a);
      case Op::kWord: return word({static_cast<uint32_t>(e.value), e.a});
      case Op::kIndex: return fmt::format("index({}, {})", expr(e.a), e.value);
      case Op::kFit: return fmt::format("fit({}, {})", expr(e.a), to_string(e.range));
      case Op::kWrap: return fmt::format("wrap({}, {})", expr(e.a), e.value);
      case Op::kNeg: return "-" + expr(e.a);
      case Op::kNot: return "!" + expr(e.a);
      case Op::kBitNot: return "~" + expr(e.a);
      case Op::kMin: return fmt::format("min({}, {})", expr(e.a), expr(e.b));
      case Op::kMax: return fmt::format("max({}, {})", expr(e.a), expr(e.b));
      case Op::kCond: return fmt::format("({} ? {} : {})", expr(e.a), expr(e.b), expr(e.c));
      default: break;
    }
    // clang-format on
    const auto* found = std::ranges::find(language::kBinaryOperators, e.op, &language::BinaryOperator::op);
    return fmt::format("({} {} {})", expr(e.a), found->symbol, expr(e.b));
  }

  std::string instruction(const Instruction& it, Pc pc) const {
    std::string line(it.code == Code::kPost ? name_of(it.post.verb) : kInstructions[it.code].name);
    const auto add = [&](std::string_view label, const std::string& text) {
      line += text.empty() ? "" : fmt::format(" {}{}", label, text);
    };
    add("", it.variable == kNone ? "" : variable(it.variable) + subscript(it.index) + " =");
    add("id:", it.id_variable == kNone ? "" : variable(it.id_variable));
    add("", it.pick.ids.empty()
                ? ""
                : fmt::format("{{{}}}{}", fmt::join(it.pick.ids, ","), subscript(it.pick.index)));
    add("", word(it.word));
    add("", expr(it.value));
    add(".. ", expr(it.last));
    add("", word(it.post.remote));
    add("", word(it.post.local));
    add("words:", it.post.words == 1 ? "" : std::to_string(it.post.words));
    for (const ExprId value : it.post.values) {
      add("", expr(value));
    }
    add("notice:", expr(it.post.notice));
    add("signaled:", expr(it.post.signaled));
    add("fence:", expr(it.post.fence));
    add("id:", expr(it.post.id));
    const bool numbered = it.code == Code::kReach || it.code == Code::kEnterLoop || it.code == Code::kRound;
    add("#", numbered ? std::to_string(it.number) : "");
    add("text:", it.text);
    add("-> ", it.next == kNone || it.next == pc + 1 ? "" : std::to_string(it.next));
    add("else ", it.other == kNone ? "" : std::to_string(it.other));
    add("-> ", fmt::format("{}", fmt::join(it.arms, " | ")));
    return line;
  }

 private:
  std::string subscript(ExprId index) const { return index == kNone ? "" : fmt::format("[{}]", expr(index)); }

  std::string word(const WordRef& ref) const {
    if (ref.array == kNone) {
      return "";
    }
    const Array& array = program_.arrays[ref.array];
    return fmt::format("{}.{}{}", program_.hosts[array.host], array.name, subscript(ref.index));
  }

  const Program& program_;
  const Thread* thread_;
};

std::string dump(const Program& program, const Thread& thread) {
  const Printer printer(program, &thread);
  std::string text = fmt::format("{} {} on {}\n", thread.is_service ? "service" : "process", thread.name,
                                 program.hosts[thread.host]);
  for (size_t i = 0; i < thread.variables.size(); ++i) {
    const Variable& variable = thread.variables[i];
    text +=
        fmt::format("  var {}{}: {}\n", printer.variable(i),
                    variable.size == 1 ? "" : fmt::format("[{}]", variable.size), to_string(variable.type));
  }
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    const Instruction& instruction = thread.code[pc];
    text += fmt::format("  {:4} line {:<4}{} {}\n", pc, instruction.where.line,
                        instruction.in_guard ? '?' : ' ', printer.instruction(instruction, pc));
  }
  return text;
}

}  // namespace

std::string dump(const Program& program) {
  std::string text = fmt::format("fabric{}\n", settings_of(kFabricSettings, program));
  for (const Array& array : program.arrays) {
    text += fmt::format("mem {}.{}[{}]: {} = {} at {}\n", program.hosts[array.host], array.name, array.size,
                        to_string(array.type), array.initial, array.first);
  }
  for (EndId end = 0; end < program.ends(); end += 2) {
    const QueuePair& pair = program.queue_pair_of(end);
    text +=
        fmt::format("qp {} ends:{},{}{}\n", pair.name, end, end + 1, settings_of(kQueuePairSettings, pair));
  }
  for (const Stream& stream : program.streams) {
    text +=
        fmt::format("stream {}: {}{}\n", stream.name, stream.messages, stream.ordered ? "" : " unordered");
  }
  for (const Thread& thread : program.threads) {
    text += dump(program, thread);
  }
  for (const auto& [keyword, properties] :
       {std::pair("invariant", &program.invariants), std::pair("final", &program.finals),
        std::pair("cover", &program.covers)}) {
    for (const Property& property : *properties) {
      text += fmt::format("{} {}\n", keyword, Printer(program, nullptr).expr(property.holds));
    }
  }
  return text;
}

}  // namespace ringcheck

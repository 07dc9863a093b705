#include <algorithm>
#include <ranges>

#include <set>

#include "language/limits.h"
#include "language/lowering/lowering.h"
#include "language/lowering/resources.h"
#include "language/syntax/diagnostics.h"

namespace ringcheck::language {
namespace {

std::vector<std::string_view> operands_of(Verb verb) {
  std::vector<std::string_view> operands;
  for (const auto operand : std::views::split(kVerbs[verb].operands, std::string_view(", "))) {
    operands.emplace_back(operand.begin(), operand.end());
  }
  return operands;
}

std::vector<std::string> options_of(Verb verb) {
  std::vector<std::string> names = {"signaled", "fence", "id"};
  if (is_write(verb)) {
    names.emplace_back("imm");
  }
  if (has_target(verb)) {
    names.emplace_back("strict");
  }
  if (is_read(verb) || has_source(verb)) {
    names.emplace_back("words");
  }
  if (kVerbs[verb].takes("remote")) {
    names.emplace_back("key");
  }
  if (is_flush(verb)) {
    names.insert(names.end(), {"type", "words"});
  }
  if (is_send(verb)) {
    names.emplace_back("revoke");
  }
  return names;
}

void check_arguments(const Node& call, Verb verb) {
  const std::string_view operands = kVerbs[verb].operands;
  const auto is_option = [](const Node& node) { return node.kind == Node::kOption; };
  const auto first_option = std::ranges::find_if(call.children, is_option);
  const auto given = first_option - call.children.begin();
  const bool has_range = is_flush(verb) && given == 2;
  if ((given != 1 + std::ssize(operands_of(verb)) && !has_range) ||
      !std::all_of(first_option, call.children.end(), is_option)) {
    refuse(call.where, "expected {}(q{}{}), with any options after these and by name", name_of(verb),
           operands.empty() ? "" : ", ", operands);
  }
  const std::vector<std::string> known = options_of(verb);
  std::set<std::string> seen;
  for (auto option = first_option; option != call.children.end(); ++option) {
    const std::string& name = option->name.text;
    if (std::ranges::count(known, name) == 0) {
      refuse(option->where, "'{}' has no option '{}'{}", name_of(verb), name,
             suggestion_or_list(name, known));
    }
    if (!seen.insert(name).second) {
      refuse(option->where, "the option '{}' is given twice", name);
    }
  }
}

const Node* words_option(const Node& call) {
  const auto found = std::ranges::find_if(call.children, [](const Node& argument) {
    return argument.kind == Node::kOption && argument.name.text == "words";
  });
  return found == call.children.end() ? nullptr : found->children.data();
}

// How many values an item of a list stands for. More than the limit counts as one more than the limit.
int64_t repeats(ProgramBuilder& builder, const Scope& scope, const Node& item) {
  if (item.kind != Node::kRepeat) {
    return 1;
  }
  const __int128 first = builder.constant(item.children[1], scope);
  const __int128 last = builder.constant(item.children[2], scope);
  return static_cast<int64_t>(std::clamp<__int128>(last - first + 1, 0, limits::kSpanWords + 1));
}

}  // namespace

bool Lowering::post(const Node& call) {
  const std::optional<Verb> verb = kVerbs.find(call.name.text);
  if (!verb) {
    return false;
  }
  check_arguments(call, *verb);
  const bool may_change = arguments_set_variable(call);
  Pick pick = end(call.children[0], may_change);
  Post post{.verb = *verb, .words = span_words(call, *verb)};
  size_t next = 1;
  for (const std::string_view operand : operands_of(*verb)) {
    const Node& argument = call.children[next++];
    if (operand == "remote") {
      post.remote = span(argument, builder_.program.host_of(peer_of(pick.ids[0])), post.words, may_change);
    } else if (operand == "local") {
      post.local = span(argument, thread_.host, post.words, may_change);
      check_record(builder_.program.arrays[post.remote.array].type, argument);
    } else if (is_inline(*verb)) {
      post.values = inline_values(argument, builder_.program.arrays[post.remote.array].type, may_change);
    } else if (is_atomic(*verb)) {
      post.values.push_back(out_.keep(value(argument), may_change));
      check_record(builder_.program.arrays[post.remote.array].type, argument);
    } else {
      post.notice = out_.keep(value(argument), may_change);
      post.notation = notation_of(argument);
    }
  }
  post.region = post.remote.array == kNone ? kNone : builder_.program.arrays[post.remote.array].region;
  post.key = post.region == kNone ? kNone : out_.constant(0, call.where);
  if (is_flush(*verb)) {
    flush_range(call, builder_.program.host_of(peer_of(pick.ids[0])), post, may_change);
    next += post.remote.array == kNone ? 0 : 1;
  }
  const ExprId words = options(call, next, builder_.program.host_of(peer_of(pick.ids[0])), post, may_change);
  post.signaled =
      post.signaled != kNone ? post.signaled : default_signaled(pick, 0, pick.ids.size(), call.where);
  post.fence = post.fence != kNone ? post.fence : out_.constant(0, call.where);
  post.id = post.id != kNone ? post.id : out_.constant(0, call.where);
  Instruction at{.code = Code::kPost, .where = call.where, .pick = std::move(pick), .post = std::move(post)};
  if (words == kNone) {
    out_.emit(std::move(at));
  } else {
    post_each_length(at, *words_option(call), words);
  }
  return true;
}

// An instruction has a fixed length, so a run branches to the one with the right length.
void Lowering::post_each_length(const Instruction& at, const Node& length, ExprId words) {
  const Location where = length.where;
  const std::vector<Array>& arrays = builder_.program.arrays;
  const auto most = std::min<int64_t>(
      {limits::kSpanWords, arrays[at.post.remote.array].size, arrays[at.post.local.array].size});
  const ExprId checked = out_.keep(out_.fitted(words, {1, most}, "'words'", where), false);
  const Pc after = out_.label(where);
  for (uint32_t count = 1; count <= most; ++count) {
    const Pc longer = out_.label(where);
    if (count < most) {
      const Pc exact = out_.label(where);
      out_.branch(out_.operation(Op::kLe, where, checked, out_.constant(count, where)), exact, longer, where);
      out_.place(exact);
    }
    Instruction fixed = at;
    fixed.post.words = count;
    for (WordRef* span : {&fixed.post.remote, &fixed.post.local}) {
      span->index = out_.keep(span_start(span->index, span->array, count, at.where), false);
    }
    out_.emit(std::move(fixed));
    out_.jump(after);
    out_.place(longer);
  }
  out_.place(after);
}

uint32_t Lowering::span_words(const Node& call, Verb verb) {
  if (is_inline(verb) && call.children[2].kind == Node::kList) {
    const Node& list = call.children[2];
    int64_t words = 0;
    for (const Node& item : list.children) {
      words += repeats(builder_, *scope_, item);
    }
    if (words == 0) {
      refuse(list.where, "this list is empty, but a write needs at least one word");
    }
    if (words > limits::kSpanWords) {
      refuse(list.where, "this list is longer than the limit of {} words", limits::kSpanWords);
    }
    return static_cast<uint32_t>(words);
  }
  const Node* words = words_option(call);
  return words != nullptr && is_constant(*words)
             ? builder_.bounded(*words, *scope_, "'words'", 1, limits::kSpanWords)
             : 1;
}

ExprId Lowering::span_start(ExprId index, uint32_t array, uint32_t words, Location where) {
  if (words == 1) {
    return index;
  }
  const Array& declared = builder_.program.arrays[array];
  if (declared.shape.empty()) {
    refuse(where, "'{}' is a single word, but a span of {} words needs an array", declared.name, words);
  }
  const std::string subject = fmt::format("a span of {} words in '{}'", words, declared.name);
  if (words <= declared.size) {
    return out_.checked_index(index, declared.size - words + 1, subject, where);
  }
  out_.finish({.code = Code::kFail,
               .where = where,
               .text = fmt::format("{} runs past its {} words", subject, declared.size)});
  return index;
}

WordRef Lowering::span(const Node& node, uint32_t host, uint32_t words, bool may_change) {
  const Symbol* symbol = node.kind == Node::kReference ? &resolve(node) : nullptr;
  if (symbol == nullptr || symbol->kind != Symbol::kWord ||
      builder_.program.arrays[symbol->id].host != host) {
    refuse(node.where, "expected a word of '{0}', {1}, as in {0}.NAME", builder_.program.hosts[host],
           host == thread_.host ? "this thread's own host" : "the queue pair's other host");
  }
  const ExprId index = span_start(index_into(*symbol, node), symbol->id, words, node.where);
  return {symbol->id, out_.keep(index, may_change)};
}

std::vector<ExprId> Lowering::inline_values(const Node& node, const Type& target, bool may_change) {
  const auto word = [&](const Node& item) {
    const ExprId kept = out_.keep(value(item), may_change);
    check_record(target, item);
    return kept;
  };
  if (node.kind != Node::kList) {
    return {word(node)};
  }
  std::vector<ExprId> values;
  for (const Node& item : node.children) {
    if (item.kind != Node::kRepeat) {
      values.push_back(word(item));
      continue;
    }
    const int64_t first = builder_.constant(item.children[1], *scope_);
    const int64_t count = repeats(builder_, *scope_, item);
    for (int64_t i = 0; i < count; ++i) {
      values.push_back(with_constant(item.name, first + i, [&] { return word(item.children[0]); }));
    }
  }
  return values;
}

ExprId Lowering::options(const Node& call, size_t first, uint32_t peer, Post& post, bool may_change) {
  ExprId words = kNone;
  for (size_t i = first; i < call.children.size(); ++i) {
    const Node& option = call.children[i];
    const std::string& name = option.name.text;
    if (name == "words") {
      words = is_constant(option.children[0]) ? kNone : out_.keep(value(option.children[0]), may_change);
      continue;
    }
    if (name == "type") {
      continue;
    }
    if (name == "revoke") {
      post.region = revoked_region(builder_, *scope_, option.children[0], peer);
      continue;
    }
    if (name == "strict") {
      post.strict = builder_.constant(option.children[0], *scope_) != 0;
      continue;
    }
    const ExprId given = value(option.children[0]);
    if (name == "key") {
      if (post.region == kNone) {
        refuse(option.where, "'{}' is in no region, so it has no key",
               builder_.program.arrays[post.remote.array].name);
      }
      post.key = out_.keep(
          out_.operation(Op::kBitAnd, option.where, given, out_.constant(Region::kKeys - 1, option.where)),
          may_change);
    } else if (name == "id" || name == "imm") {
      (name == "id" ? post.id : post.notice) = out_.keep(given, may_change);
      post.notation = name == "id" ? post.notation : notation_of(option.children[0]);
    } else {
      (name == "fence" ? post.fence : post.signaled) = out_.keep(out_.truth(given, option.where), may_change);
    }
  }
  return words;
}

// The queue pairs of one array may differ in their default, so this is a search by the pick's index.
ExprId Lowering::default_signaled(const Pick& pick, size_t first, size_t count, Location where) {
  const auto signals = [&](EndId end) { return builder_.program.queue_pair_of(end).signaled; };
  const auto begin = pick.ids.begin() + first;
  if (std::all_of(begin, begin + count, [&](EndId end) { return signals(end) == signals(*begin); })) {
    return out_.constant(signals(*begin) ? 1 : 0, where);
  }
  const size_t half = count / 2;
  const ExprId in_first_half = out_.operation(Op::kLt, where, pick.index, out_.constant(first + half, where));
  const ExprId lower = default_signaled(pick, first, half, where);
  const ExprId upper = default_signaled(pick, first + half, count - half, where);
  return out_.operation(Op::kCond, where, in_first_half, lower, upper);
}

}  // namespace ringcheck::language

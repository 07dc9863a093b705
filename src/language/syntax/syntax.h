// The syntax tree of one file: what was written, with no name resolved. Its depth is within limits::kNesting,
// so passes may recurse over it.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "language/program.h"

namespace ringcheck::language {

struct Name {
  std::string text;
  Location where;
};

// An expression, or an argument of a call.
struct Node {
  enum Kind : uint8_t {
    kNumber,
    kString,      // `name`.
    kReference,   // [owner.]name[child]...
    kOperator,    // `op` over one to three children.
    kCall,        // name(children...)
    kOption,      // name = child
    kList,        // {children...}
    kRepeat,      // children[0] for name in children[1]..children[2], within a list.
    kQuantifier,  // Likewise, joined by `op`: kAnd for `forall`, kOr for `exists`.
  };
  Kind kind = kNumber;
  Location where;
  Name name;
  std::vector<Node> owner;  // The reference before the dot, if any: a host or a record.
  Op op = Op::kConst;
  int64_t number = 0;
  std::vector<Node> children;
  int64_t height = 1;

  bool is_unowned() const { return kind == kReference && owner.empty(); }
  bool is_bare_name() const { return is_unowned() && children.empty(); }
};

struct TypeSyntax {
  enum Kind : uint8_t { kRange, kMod, kBool, kEnum, kQueuePair };
  Kind kind = kBool;
  Location where;
  std::vector<Node> operands;  // The two bounds, the modulus, or the enum's name.
};

// NAME[K]...: TYPE = E, as in `param`, `const`, `mem`, `var` and a routine's parameters.
struct Binding {
  Name name;
  std::vector<Node> shape;
  std::optional<TypeSyntax> type;
  std::optional<Node> value;
  bool device = false;
  bool persistent = false;
};

struct Statement;
using Block = std::vector<Statement>;

struct Arm {
  std::optional<Node> condition;  // None for `else`, `loop` and `for`.
  // In `when (i in K..K: E)`, the condition is a kRepeat.
  Block body;
};

struct Routine {
  Name name;
  std::vector<Binding> parameters;
  std::optional<TypeSyntax> result;
  Block body;
  Location end;
};

struct Statement {
  enum Kind : uint8_t {
    kVar,      // binding
    kConst,    // binding
    kRoutine,  // routine
    kAssign,   // operands[0] = operands[1], or += or -= if `op` is kAdd or kSub
    kCall,     // operands[0]
    kIf,       // arms
    kLoop,     // arms[0]
    kFor,      // binding.name in operands[0]..operands[1], arms[0]
    kAwait,    // operands[0]
    kChoose,   // arms
    kAtomic,   // arms[0], and the lock in operands, if it names one
    kReturn,   // operands, if any
    kBreak,
    kContinue,
    kAbort,  // In the text of an old trace, the queue pairs that it names are its operands
    kFence,
    kLoadFence,
    kStoreFence,
    kProgress,
  };
  Kind kind = kCall;
  Location where;
  Op op = Op::kConst;
  bool is_fair = false;  // Of `progress`, with or without a goal.
  std::vector<Node> operands;
  std::unique_ptr<Node> goal;  // That an `abort` is `for`.
  std::vector<Arm> arms;
  std::unique_ptr<Binding> binding;
  std::unique_ptr<Routine> routine;
};

struct Setting {
  Name key;
  Node value;
};

struct Declaration {
  enum Kind : uint8_t {
    kImport,       // name
    kParam,        // bindings[0]
    kConst,        // bindings[0]
    kEnum,         // name, members
    kRequire,      // value, name (the message)
    kFabric,       // settings
    kHost,         // name, index, count, bindings
    kQueuePair,    // name, index, count, hosts, settings
    kStream,       // name, index, count, value, unordered
    kProcess,      // name, index, count, hosts, body, end
    kService,      // likewise
    kRoutine,      // routine
    kInvariant,    // value
    kFinal,        // value
    kCover,        // name, value
    kReceives,     // name, index, count, hosts, value, posted
    kCompletions,  // name, index, count, hosts, value
    kRegion,       // name, index, count, hosts, members
    kRecord,       // name, bindings
    kLock,         // name, index, count, hosts
    kTimer,        // name, index, count, hosts, outlasts
    kMayAbort,     // value, threads
    kExempt,       // name (the kind of duty, if it is given), threads[0] (its name), index, count, value
    kFairFinish,
    kRecover,  // Only a keyword: it gives a kProcess or a kService.
  };
  Kind kind = kImport;
  Location where;
  Name name;
  Name index;  // The `i` of NAME[i in K], if any.
  std::optional<Node> count;
  std::optional<Node> value;
  std::optional<Node> posted;
  bool unordered = false;
  bool crashes = false;   // Of a host.
  bool recovers = false;  // Of a thread.
  std::vector<Node> hosts;
  std::vector<Node> outlasts;
  std::vector<Node> threads;
  std::vector<Name> members;
  std::vector<Binding> bindings;
  std::vector<Setting> settings;
  Block body;
  Location end;
  std::unique_ptr<Routine> routine;
};

// Throws SourceError.
std::vector<Declaration> parse(std::string_view text, uint32_t file);

}  // namespace ringcheck::language

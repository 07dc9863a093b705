// Names and what they stand for.
#pragma once

#include <map>

#include <optional>
#include <string>
#include <vector>

#include "language/syntax/syntax.h"

namespace ringcheck::language {

class Scope;
struct Record;

struct Symbol {
  enum Kind : uint8_t {
    kConstant,
    kEnum,
    kHost,
    kWord,
    kVariable,
    kQueuePair,
    kEnd,  // A routine's `qp` parameter.
    kStream,
    kThread,
    kRoutine,
    kCompletionQueue,
    kRegion,
    kPool,
    kRecord,
    kLock,
    kTimer,
  };
  Kind kind = kConstant;
  int64_t value = 0;            // Of a constant,
  int64_t lengths = 0;          // which also holds a length of `any` so many times.
  uint32_t id = 0;              // Index in the Program or Thread; for an array of them, the first.
  std::vector<uint32_t> shape;  // Empty unless it is an array.
  Type type;                    // Of a word, variable, enum or member of one.
  bool read_only = false;
  Pick pick;                             // Of a kEnd, or of a routine's `stream` parameter.
  const Record* record = nullptr;        // The record that it is, or that a word or variable holds.
  const Declaration* members = nullptr;  // The enum that it is, or that a constant belongs to.
  const Routine* routine = nullptr;
  const Scope* home = nullptr;  // Where it is declared, and its place in the order there.
  size_t order = 0;
  Location where;
};

// "a queue pair".
std::string_view describe(Symbol::Kind kind);

// One block's names. A lookup goes through the enclosing blocks, then the host's words, then the top level.
class Scope {
 public:
  Scope() = default;
  // A block within `parent`, which must outlive it.
  explicit Scope(const Scope* parent) : parent_(parent), words_(parent->words_) {}
  // The body of a thread or routine: it sees only the first `visible` names of `parent`.
  Scope(const Scope* parent, const Scope* words, size_t visible = SIZE_MAX)
      : parent_(parent), words_(words), visible_(visible) {}
  Scope(const Scope&) = delete;
  Scope& operator=(const Scope&) = delete;

  // Each of these throws SourceError, but for find().
  void declare(const Name& name, Symbol symbol);
  const Symbol* find(const std::string& name, std::optional<Symbol::Kind> kind = {}) const;
  const Symbol& get(const Name& name) const;
  const Symbol& get(const Name& name, Symbol::Kind kind) const;

  std::vector<std::string> visible_names(std::optional<Symbol::Kind> kind = {}) const;
  const Scope* words() const { return words_; }
  size_t size() const { return symbols_.size(); }

 private:
  // Calls visit(scope, how many of its names are visible), innermost first, until that gives true.
  template <typename Visit>
  void walk(Visit visit) const;

  const Scope* parent_ = nullptr;
  const Scope* words_ = nullptr;
  size_t visible_ = SIZE_MAX;
  std::map<std::string, Symbol> symbols_;
};

}  // namespace ringcheck::language

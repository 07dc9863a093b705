// A record is one integer, whose digits in a mixed radix are its fields. So it fits wherever a value does,
// and no engine knows of it, unless it has a count of a length of `any`: see language/sequences.h. Each
// function may throw SourceError.
#pragma once

#include <functional>
#include <string>
#include <utility>
#include <vector>

#include "language/lowering/scope.h"

namespace ringcheck::language {

class ProgramBuilder;

struct Field {
  std::string name;
  Type type;
  int64_t stride = 1;       // It adds (value - type.low) * stride to the record, or to its tag.
  uint32_t packed = kNone;  // The notation of its record, if that has a count.

  bool is_count() const { return type.sequence != kNone; }
  int64_t values() const { return type.high - type.low + 1; }
};

struct Record {
  std::string name;
  std::vector<Field> fields;
  int64_t values = 1;  // Less its count.
  uint32_t notation = kNone;

  Type type() const;
  const Field& field(const Name& wanted) const;
};

void declare_record(ProgramBuilder& builder, const Declaration& declaration);

// The record that a type names, or that a call makes. Null if there is none.
const Record* record_of(const TypeSyntax& syntax, const Scope& scope);
const Record* record_made_by(const Node& node, const Scope& scope);

// That of the record which a constant expression gives, or kNone.
uint32_t notation_of_constant(const Node& node, const Scope& scope);

// If `wanted` is the notation of a record, `source` may give no other record.
void refuse_other_record(const Program& program, uint32_t wanted, const Node& source,
                         const std::function<uint32_t(const Node&)>& notation_of);

// The fields that such a call sets, each with its value, in the order written.
std::vector<std::pair<const Field*, const Node*>> given_fields(const Record& record, const Node& call);

}  // namespace ringcheck::language

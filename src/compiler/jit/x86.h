// Encodes the x86-64 instructions that quick code needs. Each works on 64 bits, unless it says otherwise.
#pragma once

#include <cstdint>
#include <cstring>
#include <string>
#include <utility>
#include <vector>

namespace ringcheck::compiler::x86 {

enum Register : uint8_t { kRax, kRcx, kRdx, kRbx, kRsp, kRbp, kRsi, kRdi, kR8, kR9, kR10, kR11, kR12 };

enum Condition : uint8_t { kIfBelow = 2, kIfEqual = 4, kIfNotEqual = 5, kIfLess = 12, kIfLessOrEqual = 14 };
constexpr Condition opposite(Condition condition) { return static_cast<Condition>(condition ^ 1U); }

// The numbers are those of the encoding.
enum Arithmetic : uint8_t { kAdd = 0, kOr = 1, kAnd = 4, kSubtract = 5, kXor = 6, kCompare = 7 };
enum Shift : uint8_t { kLeft = 4, kRight = 5, kRightSigned = 7 };

// A register, or the memory at `base + (index << scale) + offset`.
struct Location {
  Location(Register only) : base(only) {}  // Implicit, since most instructions take either.
  Location(Register from, int32_t bytes, Register by = kRsp, uint8_t shift = 0)
      : is_memory(true), base(from), index(by), scale(shift), offset(bytes) {}

  bool is_memory = false;
  Register base;
  Register index = kRsp;  // That stands for none.
  uint8_t scale = 0;
  int32_t offset = 0;
};

using Label = uint32_t;

class Assembler {
 public:
  // Gives the first of so many.
  Label new_labels(size_t count) {
    offsets_.resize(offsets_.size() + count);
    return offsets_.size() - count;
  }
  void bind(Label label) { offsets_[label] = bytes_.size(); }
  uint32_t size() const { return bytes_.size(); }
  // Every label that is used must have been bound.
  std::string finish() {
    for (const auto& [end, label] : uses_) patch(end, static_cast<int32_t>(offsets_[label] - end));
    return std::move(bytes_);
  }
  // Replaces the four bytes before `end`.
  void patch(uint32_t end, int32_t value) { std::memcpy(&bytes_[end - sizeof value], &value, sizeof value); }
  void data(uint64_t value, size_t bytes) { bytes_.append(reinterpret_cast<const char*>(&value), bytes); }

  // These leave the flags alone.
  void load(Register to, Location from) {
    if (from.is_memory || from.base != to) encode(0x8b, to, from);
  }
  void load_narrow(Register to, Location from, uint32_t bytes) {  // It fills with zeros.
    encode(bytes == 1 ? 0x0fb6 : bytes == 2 ? 0x0fb7 : 0x8b, to, from, bytes != 4);
  }
  void load_constant(Register to, int64_t value) {
    const bool is_wide = !std::in_range<uint32_t>(value);
    data(0x40U | (is_wide ? 8U : 0U) | to >> 3U, 1);
    data(0xb8U + to % 8, 1);
    data(value, is_wide ? 8 : 4);
  }
  void load_address_in_rax(Label label) { refer(0x058d48, 3, label); }
  void store(Location to, Register from) { encode(0x89, from, to); }
  void store_constant(Location to, int32_t value) { encode(0xc7, 0, to, true, value, 4); }
  void set_byte(Location to) { encode(0xc6, 0, to, false, 1, 1); }
  void load_if(Condition condition, Register to, Location from) { encode(0x0f40 + condition, to, from); }
  void load_condition(Condition condition, Register to) {
    encode(0x0f90 + condition, 0, kRax, false);
    load_narrow(to, kRax, 1);
  }

  void compute(Arithmetic how, Register to, Location with) { encode(8 * how + 3, to, with); }
  // Its constant is its last four bytes.
  void compute_constant(Arithmetic how, Location to, int32_t with) { encode(0x81, how, to, true, with, 4); }
  void or_byte(Location to, Register with) { encode(0x08, with, to, false); }
  void multiply(Register to, Location with) { encode(0x0faf, to, with); }
  void shift_by_rcx(Shift how, Register to) { encode(0xd3, how, to); }
  void shift(Shift how, Register to, uint8_t by) { encode(0xc1, how, to, true, by, 1); }
  void count_trailing_zeros(Register to, Location of) { encode(0x0fbc, to, of); }
  // Leaves the quotient in kRax and the remainder in kRdx.
  void divide_rax(Location by, bool is_signed) {
    is_signed ? data(0x9948, 2) : load_constant(kRdx, 0);
    encode(0xf7, is_signed ? 7 : 6, by);
  }

  void push(Register from) { encode(0xff, 6, from, false); }
  void pop(Register to) { encode(0x8f, 0, to, false); }
  void jump(Label to) { refer(0xe9, 1, to); }
  void jump_if(Condition condition, Label to) { refer(0x800f + (condition << 8U), 2, to); }
  void call(Label function) { refer(0xe8, 1, function); }
  void call_through(Label pointer) { refer(0x15ff, 2, pointer); }
  void leave() { data(0xc3, 1); }
  void trap() { data(0x0b0f, 2); }

 private:
  // `field` is a register, or more of the opcode.
  void encode(uint32_t opcode, uint32_t field, Location at, bool is_wide = true, int32_t constant = 0,
              size_t constant_bytes = 0) {
    data(0x40U | (is_wide ? 8U : 0U) | field >> 3U << 2U | at.index >> 3U << 1U | at.base >> 3U, 1);
    if (opcode > UINT8_MAX) data(opcode >> 8U, 1);
    data(opcode, 1);
    if (at.is_memory) {
      const bool is_near = std::in_range<int8_t>(at.offset);
      data((is_near ? 0x44U : 0x84U) | field % 8 << 3U, 1);
      data(at.scale << 6U | at.index % 8 << 3U | at.base % 8, 1);
      data(at.offset, is_near ? 1 : 4);
    } else {
      data(0xc0U | field % 8 << 3U | at.base % 8, 1);
    }
    data(constant, constant_bytes);
  }

  // The opcode's first byte is its lowest.
  void refer(uint32_t opcode, size_t bytes, Label label) {
    data(opcode, bytes + sizeof(int32_t));
    uses_.emplace_back(size(), label);
  }

  std::string bytes_;
  std::vector<uint32_t> offsets_;                 // By label.
  std::vector<std::pair<uint32_t, Label>> uses_;  // Each by the end of its instruction.
};

}  // namespace ringcheck::compiler::x86

// A recursive-descent parser, in three files: parse_expression.cc, parse_statement.cc and
// parse_declaration.cc. Only words that start or continue a statement's control flow are reserved.
#pragma once

#include <string_view>
#include <vector>

#include "language/syntax/lexer.h"
#include "language/syntax/syntax.h"

namespace ringcheck::language {

class Parser {
 public:
  explicit Parser(std::vector<Token> tokens) : tokens_(std::move(tokens)) {}

  std::vector<Declaration> file();

 private:
  // Tokens.
  const Token& peek(size_t ahead = 0) const { return tokens_[std::min(next_ + ahead, tokens_.size() - 1)]; }
  const Token& take();
  bool at(std::string_view text, size_t ahead = 0) const;
  bool accept(std::string_view text);
  void expect(std::string_view text);
  [[noreturn]] void expected(std::string_view what) const;
  Name name();
  Name string();

  // Expressions and types.
  Node expression();
  Node binary(int least_precedence);
  Node unary();
  Node primary();
  Node number(bool negative);
  Node reference();
  Node element();
  Node repetition();
  Node quantifier();
  Node guard();
  Node call();
  Node argument();
  Node list();
  Node parenthesized();
  TypeSyntax type();

  // Statements.
  Block block(bool may_hold_routines = false);
  Location last_location() const { return tokens_[next_ - 1].where; }
  Statement statement(bool may_be_routine);
  bool block_follows() const;
  bool compound_statement(Statement& statement);
  void simple_statement(Statement& statement);
  void assignment_or_call(Statement& statement);
  Binding storage(bool is_word = false);
  Binding constant();
  std::unique_ptr<Routine> routine();

  // Declarations.
  Declaration declaration();
  void parameter(Declaration& declaration);
  void stream(Declaration& declaration);
  void permission(Declaration& declaration);
  void shared_queue(Declaration& declaration);
  void timer(Declaration& declaration);
  void exemption(Declaration& declaration);
  void members(Declaration& declaration);
  void host(Declaration& declaration);
  void record(Declaration& declaration);
  void queue_pair(Declaration& declaration);
  void thread(Declaration& declaration);
  void owned_head(Declaration& declaration);
  void array_head(Declaration& declaration);
  std::vector<Setting> settings();

  std::vector<Token> tokens_;
  size_t next_ = 0;
  int64_t expression_depth_ = 0;
  int64_t block_depth_ = 0;
};

}  // namespace ringcheck::language

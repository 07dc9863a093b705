root: true
extends: eslint:recommended
env: { browser: true, es2020: true }
parserOptions: { ecmaVersion: 2022, sourceType: module }
rules:
  eqeqeq: [error, smart]
  max-len: [error, 110]
  no-eval: error
  no-implied-eval: error
  no-var: error
  prefer-const: error
  require-atomic-updates: off
  # Users' text must stay text.
  no-restricted-properties:
    - error
    - { property: innerHTML }
    - { property: outerHTML }
    - { property: insertAdjacentHTML }

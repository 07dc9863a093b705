# An `import` made `nightly` publish a line of any file

State: fixed

Found by a tester of access and packaging (a model). A variant imported the runner's token. The syntax error quoted the line, `nightly`
saved the error, and a read-only token could read it.

The loader read any file and treated it as source. A rule on the import's name would not do: `a.ring` can be a link to the token, a
manifest can name it as a main file, and a key that starts with `//` parses as a comment and would travel whole in the job. So the loader asks
each open file, main or imported, for its real name. Unless that ends in `.ring`, the file must be blank or parse as at least one declaration. Otherwise
the error gives only a line number. Files of declarations with other names still work.

Cost: a syntax error in a file that is not named `.ring`, or in a pipe, is told by its line alone. Tests: `Files.ThatAreNoVariantsAreNeverQuoted`,
`Files.OfDeclarationsMayHaveAnyName`.

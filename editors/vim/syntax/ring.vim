" Vim syntax file for ringcheck variants.
if exists('b:current_syntax')
  finish
endif

syntax keyword ringDeclaration import param const enum require fabric host mem qp stream process service fn var
syntax keyword ringDeclaration invariant final on unordered outlasts may_abort exempt
syntax keyword ringConditional if else choose when await
syntax keyword ringRepeat while loop for in
syntax keyword ringStatement break continue return abort mfence cover
syntax keyword ringType bool mod
syntax match ringType '\v\S\s+\zs(device|persistent)\ze\s*[;=]'
syntax keyword ringConstant true false OK RETRY_EXC FLUSHED RNR_EXC ACCESS

" These words are free for use as names, so they are matched only where they have their meaning.
syntax match ringStatement '\v(^|[;{}])\s*\zs((fair\s+)?progress|fair\s+finish|load_fence|store_fence)\ze\s*;'
syntax match ringStatement '\v(^|[;{}])\s*\zsatomic\ze\s*(\([^;{]*\)\s*)?\{'
syntax match ringCall '\v<(write|write_from|read|fetch_add|compare_swap|cpu_fetch_add|cpu_compare_swap|flush|send|poll|recv|post_recv|close|reset|revoke|settle|persist)\ze\s*\('
syntax match ringCall '\v<(has_completion|has_notice|has_room|failed|drained|arm|has_event|get_event|start|stop|expired|suspects|crashed|quiet|deliver|assert|assume|any|min|max)\ze\s*\('
syntax match ringSetting '\v<(loss|link_failures|nic_failures|crashes|cpu|stores|ownership|path|reliable|depth)\ze\s*\=\=@!'
syntax match ringSetting '\v<(when_full|placement|notice|signaled|fence|id|imm|strict|type|words)\ze\s*\=\=@!'
syntax match ringSetting '\v<(frees|unplaced|notices|stale|atomics|landing|arrival|receives|rnr)\ze\s*\=\=@!'
syntax match ringConstant '\v<(poll|ack|fail)\ze\s*;'
syntax match ringConstant '\v<(tso|sc|arm|wait|overflow|message|word|any|ordered|early|rc|srd|ud|fresh|same)\ze\s*;'
syntax match ringDeclaration '\v<(completions|receives|region|lock|timer)\ze\s+\w+(\[.*\])?\s+on>'
syntax match ringDeclaration '\v<(crashes\ze\s*\{|recover\ze>[^;{]*<on>)'
syntax match ringDeclaration '\v<struct\ze\s+\w+\s*\{'
syntax match ringRepeat '\v<(forall|exists)\ze\s*\(\s*\w+\s+in>'
syntax match ringType '\v:\s*\zs(completions|receives|region|lock|timer)\ze\s*[,)]'
syntax match ringSetting '\v<(completions|transport|reuse|key|revoke)\ze\s*\=\=@!'

syntax match ringNumber '\v<(0[xX]\x+|\d+)>'
syntax region ringString start='"' skip='\\.' end='"' oneline
syntax keyword ringTodo TODO FIXME contained
syntax region ringComment start='//' end='$' contains=ringTodo,@Spell
syntax region ringComment start='/\*' end='\*/' contains=ringTodo,@Spell
syntax sync ccomment ringComment

highlight default link ringDeclaration Keyword
highlight default link ringConditional Conditional
highlight default link ringRepeat Repeat
highlight default link ringStatement Statement
highlight default link ringType Type
highlight default link ringConstant Constant
highlight default link ringCall Function
highlight default link ringSetting Special
highlight default link ringNumber Number
highlight default link ringString String
highlight default link ringTodo Todo
highlight default link ringComment Comment

let b:current_syntax = 'ring'

autocmd BufRead,BufNewFile *.ring set filetype=ring

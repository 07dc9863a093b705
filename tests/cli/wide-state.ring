// A state of almost 4,096 bytes has thousands of successors.
fabric { }

host h { mem m[3900]: 0..255; }

service s on h {
  loop { var i: 0..3899 = any(0, 3899); m[i] = (m[i] + 1) % 256; mfence; }
}

process p on h {
  for (i in 0..3899) { assert(m[i] < 255); }
}

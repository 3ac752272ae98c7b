// Package keyspace defines keys, key ranges, versions and the limits on them.
//
// Keys are UTF-8 strings that compare as bytes. UTF-8 never contains the byte 0xff, so the string
// "\xff" is above every key, and every prefix has a finite upper bound. Range bounds are arbitrary
// byte strings.
//
// A hidden key is HiddenPrefix followed by UTF-8. It is stored like any other, but lies above all
// ordinary keys, and only a prefix that starts with HiddenPrefix selects it.
package keyspace

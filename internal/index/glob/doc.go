// Package glob matches keys against path patterns in time linear in the length of the key.
//
// The syntax is:
//
//	a*      any characters except "/"
//	?       one character except "/"
//	[a-z_]  one character of the class, never "/"; [!a-z] and [^a-z] negate it
//	a**     any characters, "/" included
//	**/     at the start of a segment: zero or more whole segments
//	{a,b}   either alternative; alternatives may nest and contain any syntax
//	\x      the character x itself
//
// A pattern matches a whole key, case-sensitively and without normalization. A character is one
// Unicode code point.
//
// A pattern is translated to a regular expression. Pattern.Match runs it with package regexp and is
// the reference. Matcher gives the same results faster, with a lazily built DFA.
package glob

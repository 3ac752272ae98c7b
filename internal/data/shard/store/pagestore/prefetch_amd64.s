#include "textflag.h"

// func prefetchMemory(start unsafe.Pointer, length int)
TEXT ·prefetchMemory(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ length+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX
	JMP  check

loop:
	PREFETCHT0 (AX)
	ADDQ       $64, AX

check:
	CMPQ AX, BX
	JCS  loop
	RET

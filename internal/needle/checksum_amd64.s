#include "textflag.h"

// FOLD sets each 128-bit lane of sum to low*factors[0] XOR high*factors[1] XOR the lane of data at offset.
#define FOLD(sum, scratch, offset) \
	PREFETCHT0 (2048+offset)(SI)       \
	VPCLMULQDQ $0x00, Z8, sum, scratch \
	VPCLMULQDQ $0x11, Z8, sum, sum     \
	VPTERNLOGD $0x96, offset(SI), scratch, sum

// Carry-less multiplication reduces data to one block with the same CRC, which the CRC32 instruction finishes.
//
// func foldBlocks(register uint32, data []byte, factors *[2]uint64) uint32
TEXT ·foldBlocks(SB), NOSPLIT, $256-44
	MOVL            register+0(FP), AX
	MOVQ            data_base+8(FP), SI
	MOVQ            data_len+16(FP), CX
	MOVQ            factors+32(FP), DX
	VBROADCASTI32X4 (DX), Z8

	VMOVD     AX, X0
	VPXORQ    (SI), Z0, Z0
	VMOVDQU64 64(SI), Z1
	VMOVDQU64 128(SI), Z2
	VMOVDQU64 192(SI), Z3
	SUBQ      $256, CX

fold:
	ADDQ $256, SI
	FOLD(Z0, Z4, 0)
	FOLD(Z1, Z5, 64)
	FOLD(Z2, Z6, 128)
	FOLD(Z3, Z7, 192)
	SUBQ $256, CX
	JNZ  fold

	VMOVDQU64 Z0, (SP)
	VMOVDQU64 Z1, 64(SP)
	VMOVDQU64 Z2, 128(SP)
	VMOVDQU64 Z3, 192(SP)
	VZEROUPPER
	XORL      AX, AX

finish:
	CRC32Q (SP)(CX*8), AX
	INCQ   CX
	CMPQ   CX, $32
	JNE    finish

	MOVL AX, ret+40(FP)
	RET

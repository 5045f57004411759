#include "textflag.h"

// FOLD512 and FOLD256 set each 128-bit lane of sum to low*factors[0] XOR high*factors[1] XOR the data at offset.
#define FOLD512(sum, offset) \
	VPCLMULQDQ $0x00, Z8, sum, Z9  \
	VPCLMULQDQ $0x11, Z8, sum, sum \
	VPTERNLOGD $0x96, offset(SI), Z9, sum

#define FOLD256(sum, offset) \
	VPCLMULQDQ $0x00, Y8, sum, Y9  \
	VPCLMULQDQ $0x11, Y8, sum, sum \
	VPXOR      offset(SI), Y9, Y9  \
	VPXOR      Y9, sum, sum

#define NEXT_BLOCK \
	ADDQ       $256, SI \
	PREFETCHT0 2048(SI) \
	PREFETCHT0 2112(SI) \
	PREFETCHT0 2176(SI) \
	PREFETCHT0 2240(SI)

// Carry-less multiplication reduces data to one block with the same CRC, which the CRC32 instruction finishes.
//
// func foldBlocks(register uint32, data []byte, factors *[2]uint64, useAVX512 bool) uint32
TEXT ·foldBlocks(SB), NOSPLIT, $256-52
	MOVL  register+0(FP), AX
	MOVQ  data_base+8(FP), SI
	MOVQ  data_len+16(FP), CX
	MOVQ  factors+32(FP), DX
	VMOVD AX, X0
	SUBQ  $256, CX
	CMPB  useAVX512+40(FP), $0
	JEQ   start256

	VBROADCASTI32X4 (DX), Z8
	VPXORQ          (SI), Z0, Z0
	VMOVDQU64       64(SI), Z1
	VMOVDQU64       128(SI), Z2
	VMOVDQU64       192(SI), Z3

fold512:
	NEXT_BLOCK
	FOLD512(Z0, 0)
	FOLD512(Z1, 64)
	FOLD512(Z2, 128)
	FOLD512(Z3, 192)
	SUBQ $256, CX
	JNZ  fold512

	VMOVDQU64 Z0, 0(SP)
	VMOVDQU64 Z1, 64(SP)
	VMOVDQU64 Z2, 128(SP)
	VMOVDQU64 Z3, 192(SP)
	JMP       reduce

start256:
	VBROADCASTI128 (DX), Y8
	VPXOR          (SI), Y0, Y0
	VMOVDQU        32(SI), Y1
	VMOVDQU        64(SI), Y2
	VMOVDQU        96(SI), Y3
	VMOVDQU        128(SI), Y4
	VMOVDQU        160(SI), Y5
	VMOVDQU        192(SI), Y6
	VMOVDQU        224(SI), Y7

fold256:
	NEXT_BLOCK
	FOLD256(Y0, 0)
	FOLD256(Y1, 32)
	FOLD256(Y2, 64)
	FOLD256(Y3, 96)
	FOLD256(Y4, 128)
	FOLD256(Y5, 160)
	FOLD256(Y6, 192)
	FOLD256(Y7, 224)
	SUBQ $256, CX
	JNZ  fold256

	VMOVDQU Y0, 0(SP)
	VMOVDQU Y1, 32(SP)
	VMOVDQU Y2, 64(SP)
	VMOVDQU Y3, 96(SP)
	VMOVDQU Y4, 128(SP)
	VMOVDQU Y5, 160(SP)
	VMOVDQU Y6, 192(SP)
	VMOVDQU Y7, 224(SP)

reduce:
	VZEROUPPER
	XORL AX, AX

finish:
	CRC32Q (SP)(CX*8), AX
	INCQ   CX
	CMPQ   CX, $32
	JNE    finish

	MOVL AX, ret+48(FP)
	RET

//! As much of eBPF as one program needs (RFC 9669). Rust's stable compiler has no such target.

/// `R0` has a helper's result, and the program's. Helpers take `R1` and up, and keep only `R6` and up.
#[derive(Clone, Copy)]
pub enum Register {
    R0,
    R1,
    R2,
    R3,
    R4,
    R6 = 6,
    R7,
    R8,
    R9,
}

#[derive(Clone, Copy)]
pub enum Width {
    U8 = 0x10,
    U16 = 0x08,
    U32 = 0x00,
    U64 = 0x18,
}

/// On all 64 bits.
#[derive(Clone, Copy)]
pub enum Operation {
    Add = 0x00,
    Subtract = 0x10,
    Multiply = 0x20,
    Or = 0x40,
    And = 0x50,
    ShiftLeft = 0x60,
    ShiftRight = 0x70,
    Remainder = 0x90,
    Xor = 0xa0,
    Set = 0xb0,
}

#[derive(Clone, Copy)]
pub enum Test {
    Equal = 0x10,
    Above = 0x20,
    AtLeast = 0x30,
    SharesBits = 0x40,
    Differs = 0x50,
    SignedAbove = 0x60,
}

#[derive(Clone, Copy)]
pub enum Operand {
    Register(Register),
    Number(i32),
}

impl From<Register> for Operand {
    fn from(register: Register) -> Self {
        Self::Register(register)
    }
}

impl From<i32> for Operand {
    fn from(number: i32) -> Self {
        Self::Number(number)
    }
}

/// As Linux takes it, on a little-endian machine.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Instruction {
    code: u8,
    registers: u8,
    offset: i16,
    number: i32,
}

/// The jumps to a place further on.
#[derive(Default)]
pub struct Label(Vec<usize>);

#[derive(Default)]
pub struct Assembler(pub Vec<Instruction>);

impl Assembler {
    pub fn compute(&mut self, target: Register, operation: Operation, by: impl Into<Operand>) {
        self.with_operand(0x07 | operation as u8, target, by.into());
    }

    pub fn load(&mut self, target: Register, width: Width, base: Register, offset: usize) {
        self.push(0x61 | width as u8, target, base as u8, offset, 0);
    }

    pub fn store(&mut self, width: Width, base: Register, at: usize, value: impl Into<Operand>) {
        match value.into() {
            Operand::Register(from) => self.push(0x63 | width as u8, base, from as u8, at, 0),
            Operand::Number(number) => self.push(0x62 | width as u8, base, 0, at, number),
        }
    }

    pub fn add_atomically(&mut self, base: Register, offset: usize, amount: Register) {
        self.push(0xdb, base, amount as u8, offset, 0);
    }

    pub fn read_as_big_endian_u32(&mut self, target: Register) {
        self.push(0xdc, target, 0, 0, 32);
    }

    pub fn set_wide(&mut self, target: Register, number: u64) {
        self.push(0x18, target, 0, 0, number as i32);
        self.push(0, Register::R0, 0, 0, (number >> 32) as i32);
    }

    /// Points at a byte of the one value in the map that this file holds.
    pub fn point_into_map(&mut self, target: Register, file: i32, offset: usize) {
        self.push(0x18, target, 2, 0, file);
        self.push(0, Register::R0, 0, 0, offset as i32);
    }

    pub fn jump_if(
        &mut self,
        left: Register,
        test: Test,
        right: impl Into<Operand>,
        to: &mut Label,
    ) {
        to.0.push(self.0.len());
        self.with_operand(0x05 | test as u8, left, right.into());
    }

    pub fn jump(&mut self, to: &mut Label) {
        to.0.push(self.0.len());
        self.push(0x05, Register::R0, 0, 0, 0);
    }

    /// The label's jumps arrive at the next instruction.
    pub fn place(&mut self, Label(jumps): Label) {
        for from in jumps {
            self.0[from].offset = (self.0.len() - from - 1) as i16;
        }
    }

    pub fn call(&mut self, helper: i32) {
        self.push(0x85, Register::R0, 0, 0, helper);
    }

    pub fn exit_with(&mut self, result: i32) {
        self.compute(Register::R0, Operation::Set, result);
        self.push(0x95, Register::R0, 0, 0, 0);
    }

    fn with_operand(&mut self, code: u8, target: Register, operand: Operand) {
        match operand {
            Operand::Register(source) => self.push(code | 0x08, target, source as u8, 0, 0),
            Operand::Number(number) => self.push(code, target, 0, 0, number),
        }
    }

    fn push(&mut self, code: u8, target: Register, source: u8, offset: usize, number: i32) {
        self.0.push(Instruction {
            code,
            registers: source << 4 | target as u8,
            offset: offset as i16,
            number,
        });
    }
}

fn main() {
    for l in std::io::stdin().lines() {
        let l = l.unwrap();
        let t = std::time::Instant::now();
        let e = zxcvbn::zxcvbn(&l, &[]);
        println!("{} {}", e.guesses(), t.elapsed().as_micros());
    }
}

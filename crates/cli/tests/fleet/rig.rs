//! What the tests share: a fleet, its share of the machine, and people to send at it.

use std::io::Write;
use std::ops::{Deref, Range};
use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant};

use hushvault_client::{Account, Credentials};
use hushvault_kernel::governance::Charter;
use hushvault_lab::folder::{Folder, Layout};
use hushvault_lab::local::{Hosts, Lease, LocalFleet, Options};
use hushvault_lab::machine;
use hushvault_protocol::AccountId;
use hushvault_protocol::fleet::Stretching;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::sync::{Semaphore, SemaphorePermit};

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_hushvault");
/// With `--features tpm`, the rigs of five boxes are on software TPMs.
pub const ON_TPMS: bool = cfg!(feature = "tpm");
/// For what must happen. No test asserts speed, so this only keeps a failure from hanging.
pub const PATIENCE: Duration = Duration::from_secs(90);
/// For a call that must fail, and so always takes this long.
pub const BRIEF_MS: u64 = 2000;

/// Waits until the machine has room for so many boxes: five to a core, or a fleet that runs alone.
pub async fn turn(boxes: usize) -> SemaphorePermit<'static> {
    static CORES: std::sync::LazyLock<Semaphore> =
        std::sync::LazyLock::new(|| Semaphore::new(machine::cores()));
    CORES
        .acquire_many(boxes.div_ceil(5).min(machine::cores()) as u32)
        .await
        .unwrap()
}

pub struct Rig {
    fleet: LocalFleet,
    dir: TempDir,
    _turn: SemaphorePermit<'static>,
}

impl Rig {
    /// One box in each of five sites.
    pub async fn five() -> Self {
        Self::start(1, 20, ON_TPMS, TempDir::new().unwrap()).await
    }

    /// Like `five`, for a test of the stand-in chip itself.
    pub async fn on_files() -> Self {
        Self::start(1, 20, false, TempDir::new().unwrap()).await
    }

    /// Like `five`, founded on another charter.
    pub async fn with_charter(edit: impl FnOnce(Charter) -> Charter) -> Self {
        Self::start(1, 20, ON_TPMS, Self::laid_out(edit)).await
    }

    /// Like `on_files`, founded on another charter.
    pub async fn on_files_with(edit: impl FnOnce(Charter) -> Charter) -> Self {
        Self::start(1, 20, false, Self::laid_out(edit)).await
    }

    fn laid_out(edit: impl FnOnce(Charter) -> Charter) -> TempDir {
        let dir = TempDir::new().unwrap();
        let folder = Folder::at(dir.path()).unwrap();
        folder
            .lay_out(&Layout::on_loopback(5, 1, 1).unwrap(), Stretching::CHEAP)
            .unwrap();
        let charter = edit(folder.charter().unwrap());
        folder.write_charter(charter).unwrap();
        dir
    }

    /// Like `five`, on hosts whose disks can fill and hang.
    #[cfg(target_os = "linux")]
    pub async fn on_bad_hosts() -> Self {
        Self::start_on(Hosts::Bad, 1, 20, ON_TPMS, TempDir::new().unwrap()).await
    }

    /// Like `on_bad_hosts`, founded on another charter.
    #[cfg(target_os = "linux")]
    pub async fn on_bad_hosts_with(edit: impl FnOnce(Charter) -> Charter) -> Self {
        Self::start_on(Hosts::Bad, 1, 20, ON_TPMS, Self::laid_out(edit)).await
    }

    /// Two like `five`. They take one turn, or two tests could each hold half of theirs.
    pub async fn two(tpms: bool) -> (Self, Self) {
        Self::two_in(tpms, TempDir::new().unwrap()).await
    }

    /// The second is founded on another charter.
    #[cfg(feature = "tpm")]
    pub async fn two_on_tpms_with(edit: impl FnOnce(Charter) -> Charter) -> (Self, Self) {
        Self::two_in(true, Self::laid_out(edit)).await
    }

    async fn two_in(tpms: bool, second: TempDir) -> (Self, Self) {
        let mut both = turn(10).await;
        let start = |turn, dir| Self::start_in(turn, Hosts::Sound, 1, 20, tpms, dir);
        let first = start(both.split(0).unwrap(), TempDir::new().unwrap());
        tokio::join!(first, start(both, second))
    }

    pub async fn fifteen() -> Self {
        Self::start(3, 20, false, TempDir::new().unwrap()).await
    }

    pub async fn forty_five() -> Self {
        Self::start(9, 80, false, TempDir::new().unwrap()).await
    }

    pub async fn far_apart(rtt_ms: u64) -> Self {
        Self::start(1, rtt_ms, false, TempDir::new().unwrap()).await
    }

    async fn start(boxes_per_site: usize, rtt_ms: u64, tpms: bool, dir: TempDir) -> Self {
        Self::start_on(Hosts::Sound, boxes_per_site, rtt_ms, tpms, dir).await
    }

    async fn start_on(
        hosts: Hosts,
        boxes_per_site: usize,
        rtt_ms: u64,
        tpms: bool,
        dir: TempDir,
    ) -> Self {
        let turn = turn(5 * boxes_per_site).await;
        Self::start_in(turn, hosts, boxes_per_site, rtt_ms, tpms, dir).await
    }

    async fn start_in(
        _turn: SemaphorePermit<'static>,
        hosts: Hosts,
        boxes_per_site: usize,
        rtt_ms: u64,
        tpms: bool,
        dir: TempDir,
    ) -> Self {
        let options = Options {
            boxes_per_site,
            rtt_ms: Some(rtt_ms),
            stretching: Stretching::CHEAP,
            cuttable: boxes_per_site == 1,
            tpms,
            hosts,
            ..Options::new(PROGRAM, dir.path())
        };
        Self {
            fleet: LocalFleet::start(&options).await.unwrap(),
            dir,
            _turn,
        }
    }

    pub fn people(&self) -> People<'_> {
        People(self.dir.path())
    }

    pub fn credentials(&self, person: usize) -> Credentials {
        self.folder()
            .account_service()
            .unwrap()
            .credentials(&account(person))
    }

    pub fn token(&self, person: usize) -> String {
        self.credentials(person).token
    }

    /// A new phone of this person's, with this token, whose calls one box takes.
    pub fn phone(&self, person: usize, token: String, only_box: usize) -> Account {
        let (client, credentials) = (
            self.folder().client().unwrap(),
            Credentials {
                token,
                ..self.credentials(person)
            },
        );
        client
            .account(account(person).as_str(), credentials, at_box(only_box))
            .unwrap()
    }

    pub async fn all_seated(&self) {
        self.wait_until_ready(PATIENCE).await.unwrap();
    }

    pub fn run_reopen(&self) -> Output {
        run(hushvault(["reopen", "--dir"]).arg(self.dir.path()), "")
    }
}

impl Deref for Rig {
    type Target = LocalFleet;

    fn deref(&self) -> &LocalFleet {
        &self.fleet
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for one in self.boxes() {
                let log = one.log();
                let lines: Vec<&str> = log.lines().filter(|line| !line.contains("link")).collect();
                eprintln!(
                    "box {}:\n{}",
                    one.number,
                    lines[lines.len().saturating_sub(8)..].join("\n")
                );
            }
        }
    }
}

/// Numbered people, each with a password and a key of their own, who reach a folder's fleet by `batch`.
pub struct People<'a>(pub &'a Path);

impl People<'_> {
    /// The answers, in the order of the requests and without their ids.
    pub fn ask(&self, requests: impl IntoIterator<Item = Value>) -> Vec<Value> {
        let lines: Vec<String> = (0..)
            .zip(requests)
            .map(|(id, request)| with(request, "id", id).to_string())
            .collect();
        let mut answers = self.batch(&lines.join("\n"));
        answers.sort_by_key(|answer| answer["id"].as_u64());
        let ids = answers
            .iter_mut()
            .map(|answer| answer.as_object_mut().unwrap().remove("id").unwrap());
        assert!(
            ids.eq((0..lines.len()).map(Value::from)),
            "each request has one answer"
        );
        answers
    }

    pub fn ask_one(&self, request: Value) -> Value {
        self.ask([request]).remove(0)
    }

    pub fn batch(&self, input: &str) -> Vec<Value> {
        let output = succeed(hushvault(["batch", "--dir"]).arg(self.0), input);
        output
            .lines()
            .map(|line| serde_json::from_str(line).unwrap())
            .collect()
    }

    pub fn enroll(&self, people: Range<usize>) {
        for answer in self.ask(people.map(enroll)) {
            assert_eq!(answer, json!({"result": "enrolled", "guesses_left": 10}));
        }
    }

    /// Each of them makes one wrong try, which must leave so many guesses.
    pub fn mistype(&self, people: Range<usize>, guesses_left: u8) {
        for answer in self.ask(people.map(guess)) {
            assert_eq!(
                answer,
                json!({"result": "wrong", "guesses_left": guesses_left})
            );
        }
    }

    pub fn lock(&self, person: usize) {
        let answers = self.ask((0..10).map(|_| guess(person)));
        assert!(
            answers.iter().all(|answer| answer["result"] == "wrong"),
            "{answers:?}"
        );
    }

    /// Each of them must get their exact key, from any box or from the one named.
    pub fn recover(&self, people: Range<usize>, guesses_left: u8, only_box: Option<usize>) {
        let answers = self.ask(
            people
                .clone()
                .map(|person| with(recover(person), "box", only_box)),
        );
        for (person, answer) in people.zip(answers) {
            assert_eq!(
                answer,
                key_answer(person, guesses_left),
                "person {person} at box {only_box:?}"
            );
        }
    }
}

pub fn account(person: usize) -> AccountId {
    AccountId::new(format!("person-{person}")).unwrap()
}

pub fn password(person: usize) -> String {
    format!("plum-tree-{person}")
}

pub fn key(person: usize) -> String {
    format!(
        "{:016x}",
        (person as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    )
    .repeat(4)
}

pub fn at_box(number: usize) -> hushvault_client::Options {
    hushvault_client::Options {
        site: Some(number % 5),
        only_box: Some(number as u8),
        deadline: PATIENCE,
        ..Default::default()
    }
}

pub fn key_answer(person: usize, guesses_left: u8) -> Value {
    json!({"result": "key", "key": key(person), "guesses_left": guesses_left})
}

pub fn status(person: usize) -> Value {
    let (account, deadline_ms) = (account(person), PATIENCE.as_millis() as u64);
    json!({"op": "status", "account": account.as_str(), "site": person % 5, "deadline_ms": deadline_ms})
}

pub fn recover(person: usize) -> Value {
    with(
        with(status(person), "op", "recover"),
        "password",
        password(person),
    )
}

pub fn guess(person: usize) -> Value {
    with(recover(person), "password", "not-the-password")
}

pub fn enroll(person: usize) -> Value {
    with(with(recover(person), "op", "enroll"), "key", key(person))
}

pub fn with(mut request: Value, field: &str, value: impl Into<Value>) -> Value {
    request[field] = value.into();
    request
}

/// A command with the test's own state folder. In the user's, it would meet other tests' receipts for the same names.
pub fn with_own_state(program: &str) -> Command {
    thread_local! {
        static STATE: TempDir = TempDir::new().unwrap();
    }
    let mut command = Command::new(program);
    STATE.with(|state| command.env("XDG_STATE_HOME", state.path()));
    command
}

pub fn hushvault<'a>(arguments: impl IntoIterator<Item = &'a str>) -> Command {
    let mut command = with_own_state(PROGRAM);
    command.args(arguments);
    command
}

pub fn hushvault_box<'a>(arguments: impl IntoIterator<Item = &'a str>) -> Command {
    let mut command =
        Command::new(hushvault_lab::programs::sibling(PROGRAM.as_ref(), "hushvault-box").unwrap());
    command.args(arguments);
    command
}

/// Its next argument is the config file.
pub fn hushvault_gateway() -> Command {
    let mut command = Command::new(
        hushvault_lab::programs::sibling(PROGRAM.as_ref(), "hushvault-gateway").unwrap(),
    );
    command.arg("--config");
    command
}

/// Starts a gateway of a fleet that a test runs by hand.
pub fn start_gateway(folder: &Folder, layout: &Layout, number: usize) -> Started {
    let path = folder.config_of(hushvault_lab::folder::Member::Gateway(number));
    std::fs::write(&path, layout.gateway_config(number).to_toml().unwrap()).unwrap();
    Started::quietly(hushvault_gateway().arg(path))
}

/// Gives every process a free port, which is kept for it for as long as the leases are.
pub fn lease_ports(layout: &mut Layout) -> Vec<Lease> {
    let lease = |place: &mut hushvault_lab::folder::Place| {
        let lease = Lease::take(0).unwrap();
        place.port = lease.port;
        lease
    };
    layout
        .boxes
        .iter_mut()
        .chain(&mut layout.gateways)
        .map(lease)
        .collect()
}

pub fn run(command: &mut Command, input: &str) -> Output {
    let mut child = command
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut stdin = child.stdin.take().unwrap();
    std::thread::scope(|scope| {
        scope.spawn(move || stdin.write_all(input.as_bytes()));
        child.wait_with_output().unwrap()
    })
}

/// What the command printed.
pub fn succeed(command: &mut Command, input: &str) -> String {
    stdout_of(run(command, input))
}

pub fn stdout_of(output: Output) -> String {
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap().trim().into()
}

/// The command must have failed with an error, not a crash, that has these words.
#[track_caller]
pub fn assert_fails(output: &Output, words: &str) {
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    assert!(
        String::from_utf8_lossy(&output.stderr).contains(words),
        "{words:?} is not in {output:?}"
    );
}

pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds().await {
        assert!(Instant::now() < deadline, "it never came about that {what}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// A process that a test started by hand. It does not outlive the test.
pub struct Started(pub std::process::Child);

impl Started {
    pub fn quietly(command: &mut Command) -> Self {
        Self(
            command
                .stdin(Stdio::null())
                .stdout(Stdio::piped())
                .stderr(Stdio::null())
                .spawn()
                .unwrap(),
        )
    }
}

impl Drop for Started {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

# shellcheck shell=sh
# What the checks of the libraries share. They source it from the top of the repository.

# Compilers are large, so they are kept from one checkout to the next. Nothing is installed on the machine.
# shellcheck disable=SC2034 # The scripts that source this use it.
cache=${XDG_CACHE_HOME:-$HOME/.cache}/hushvault
target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
# Those that the TypeScript client's README names.
# shellcheck disable=SC2034
oldest_node=20.19.0 newest_node=26.15.1

# once FOLDER COMMAND...: fills the folder by running the command in it, unless an earlier run got to the end.
once() (
    mkdir -p "$1"
    cd "$1" || exit
    shift
    exec 9<.
    flock 9
    [ ! -e .done ] || exit 0
    find . -mindepth 1 -delete
    "$@"
    touch .done
)

# unpack PACKAGE...: unpacks these Debian packages here, and those that they need and the machine lacks.
unpack() {
    apt-get --simulate install "$@" >/dev/null 2>&1 || apt-get update
    missing=$(apt-get --simulate --no-install-recommends install "$@" | awk '/^Inst/ { print $2 }')
    fetch() { printf '%s\n' "$@" "$missing" | sort -u | xargs apt-get download; }
    fetch "$@" || { apt-get update && fetch "$@"; }
    for package in *.deb; do dpkg -x "$package" .; done
    rm ./*.deb
}

# fetch_node VERSION: unpacks bin/node here. It is the program that npm's package `node` installs.
fetch_node() {
    tar -xzf "$(npm pack --silent "node-linux-$(node -p process.arch)@$1")" --strip-components=1 package/bin/node
    rm ./*.tgz
}

# bind LANGUAGE FOLDER: builds the library with its vectors, and puts it and its bindings into the folder.
bind() {
    cargo build --locked -p hushvault-mobile --features bindgen,vectors
    cp "$target/debug/libhushvault_mobile.so" "$2"
    "$target/debug/uniffi-bindgen" generate --no-format --language "$1" --out-dir "$2" "$2/libhushvault_mobile.so"
}

# find_chromium: sets $CHROMIUM. If the machine has none, Debian's is unpacked.
find_chromium() {
    if ! CHROMIUM=$(command -v "${CHROMIUM:-chromium}"); then
        once "$cache/chromium" fetch_chromium
        CHROMIUM=$cache/chromium/run
    fi
    export CHROMIUM
}
fetch_chromium() {
    unpack chromium fonts-liberation
    echo "<fontconfig><dir>$PWD/usr/share/fonts</dir><dir>/usr/share/fonts</dir></fontconfig>" >fonts.conf
    libraries=$(find "$PWD" -name '*.so*' -printf '%h:\n' | sort -u | tr -d '\n')
    printf '#!/bin/sh\nLD_LIBRARY_PATH="%s" FONTCONFIG_FILE="%s" exec "%s" "$@"\n' \
        "${libraries%:}" "$PWD/fonts.conf" "$PWD/usr/lib/chromium/chromium" >run
    chmod +x run
}

# in_parts PARTS [--list | --build | PART]: calls the script's `build`, and then its `part` for each of these words.
# After --build, the parts may run side by side.
in_parts() {
    case ${2:-} in
    --list) echo "$1" | xargs -n 1 ;;
    --build) build ;;
    '')
        build
        for name in $1; do part "$name"; done
        ;;
    *)
        echo "$1" | xargs -n 1 | grep -qxF -- "$2" || { echo "There is no part $2. There are: $1" >&2 && exit 2; }
        part "$2"
        ;;
    esac
}

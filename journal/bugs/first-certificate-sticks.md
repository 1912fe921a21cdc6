# A gateway's first certificate could not be mended

**How it showed.** An independent review installed a gateway with the wrong `key.pem`. The script said to mend that and run it again. But every later run kept the pair that the machine had, and said nothing if only the key differed.

**Fix.** `install-gateway` keeps a pair only once a gateway has stayed up on it.

**Test.** `a_first_install_with_the_wrong_tls_key_is_mended_by_running_it_again`.

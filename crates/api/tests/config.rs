//! `client.toml`

use std::{fs, os::unix::fs::PermissionsExt};

use vatwork_api::ClientConfig;

#[test]
fn saved_configuration_is_private_and_loads_unchanged() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("client.toml");
    let config = ClientConfig {
        endpoints: vec!["127.0.0.1:1".into()],
        token: "vw_secret".into(),
        ca_certificate: "first\nsecond\n".into(),
    };
    config.save(&path).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(ClientConfig::load(&path).unwrap(), config);
}

#[test]
fn invalid_configuration_names_the_file_key_and_value_but_not_the_token() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let load_text = |text: &str| {
        fs::write(&file, text).unwrap();
        ClientConfig::load(file.path()).unwrap_err().to_string()
    };
    let message = load_text("endpoints = 7400");
    for expected in [file.path().to_str().unwrap(), "endpoints", "7400"] {
        assert!(message.contains(expected), "{message}");
    }
    for (endpoint, token, expected) in [
        ("alpha:7400", "'vw_secret", "line 3"),
        ("alpha:7400", "'vw_secret '", "`token`"),
        ("alpha:7400", "''", "`token`"),
        ("https://alpha:7400", "'vw_secret'", "\"https://alpha:7400\" in `endpoints`"),
        ("alpha", "'vw_secret'", "HOST:PORT"),
    ] {
        let message =
            load_text(&format!("endpoints = ['{endpoint}']\nca_certificate = ''\ntoken = {token}"));
        assert!(message.contains(expected) && !message.contains("vw_secret"), "{message}");
    }
}

import numpy as np
import pytest
import safetensors.numpy

from loom_mesh.exact.backends import select_backend
from loom_mesh.learning.data.config import DataConfig
from loom_mesh.learning.data.dataset import open_dataset
from loom_mesh.learning.data.prepare import prepare_shards
from loom_mesh.learning.export import export_model
from loom_mesh.learning.model import Decoder, initialize_weights
from loom_mesh.learning.model_config import ModelConfig
from loom_mesh.learning.optimizer import AdamW

MODEL = ModelConfig(vocabulary_size=272, width=32, hidden_width=48, layer_count=2, head_count=2, sequence_length=32)
SOURCE = "def café(a, b): return a + b\n"


def train_weights(dataset):
    decoder = Decoder(MODEL, select_backend("numpy"))
    weights = initialize_weights(MODEL, 0)
    optimizer = AdamW(decoder.backend, weights)
    for step_index in range(120):
        tokens = dataset.sample_batch(bytes([step_index]), 4, MODEL.sequence_length)
        decoder.stream_gradients(weights, tokens, optimizer.begin_step(0.005))
    return decoder, weights


def prepare_bpe_data(source_directory):
    tokenizers = pytest.importorskip("tokenizers")
    tokenizer = tokenizers.ByteLevelBPETokenizer()
    tokenizer.train_from_iterator([SOURCE] * 2, vocab_size=265, special_tokens=["<s>", "</s>"], show_progress=False)
    tokenizer.post_processor = tokenizers.processors.TemplateProcessing("<s> $A", special_tokens=[("<s>", 0)])
    tokenizer.save(str(source_directory / "tokenizer.json"))
    prepare_shards([source_directory], source_directory / "data", tokenizer=source_directory)
    return DataConfig("shards", str(source_directory / "data"))


@pytest.mark.slow
@pytest.mark.parametrize("source", ["directory", "shards"])
def test_transformers_reproduces_the_loss_and_generates_the_training_text(tmp_path, source):
    torch, transformers = pytest.importorskip("torch"), pytest.importorskip("transformers")
    (tmp_path / "source.py").write_text(SOURCE * 200, encoding="utf-8")
    data = prepare_bpe_data(tmp_path) if source == "shards" else DataConfig("directory", str(tmp_path))
    dataset = open_dataset(data, MODEL.vocabulary_size)
    decoder, weights = train_weights(dataset)
    export_model(weights, MODEL, data, tmp_path / "model")

    model = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "model")
    tokens = dataset.get_validation_batch(16, MODEL.sequence_length)
    loss = model(torch.from_numpy(tokens), labels=torch.from_numpy(tokens)).loss.item()
    assert loss == pytest.approx(decoder.compute_loss(weights, tokens), rel=0.005)

    tokenizer = transformers.AutoTokenizer.from_pretrained(tmp_path / "model")
    generated = model.generate(**tokenizer("def", return_tensors="pt"), max_length=32, do_sample=False)
    assert tokenizer.decode(generated[0]).startswith(SOURCE)


def test_byte_tokenizer_maps_text_to_its_utf8_bytes(tmp_path):
    tokenizers = pytest.importorskip("tokenizers")
    export_model(initialize_weights(MODEL, 0), MODEL, DataConfig(), tmp_path)
    tokenizer = tokenizers.Tokenizer.from_file(str(tmp_path / "tokenizer.json"))
    text = "".join(map(chr, range(0x800))) + " 編 🧵 <260>"
    assert tokenizer.encode(text).ids == list(text.encode())
    assert tokenizer.decode(list(text.encode()), skip_special_tokens=False) == text


def test_every_weight_is_stored_once_without_reading_the_source_directory(tmp_path):
    weights = initialize_weights(MODEL, 0)
    export_model(weights, MODEL, DataConfig("directory", str(tmp_path / "missing")), tmp_path)
    tensors = safetensors.numpy.load_file(tmp_path / "model.safetensors")
    stored, expected = (np.sort(np.concatenate(list(each.values()), axis=None)) for each in (tensors, weights))
    assert np.array_equal(stored, expected)


def test_weights_of_another_model_are_refused(tmp_path):
    with pytest.raises(ValueError, match=r"'embedding' has shape=\(272, 32\); expected \(256, 128\)"):
        export_model(initialize_weights(MODEL, 0), ModelConfig(), DataConfig(), tmp_path)


def test_byte_tokenizer_of_shards_names_the_fill_in_middle_tokens(tmp_path):
    (tmp_path / "input.py").write_text("value = 1\n")
    prepare_shards([tmp_path / "input.py"], tmp_path / "data", fill_in_middle_rate=1)
    export_model(initialize_weights(MODEL, 0), MODEL, DataConfig("shards", str(tmp_path / "data")), tmp_path / "model")
    tokenizer = pytest.importorskip("transformers").AutoTokenizer.from_pretrained(tmp_path / "model")
    assert tokenizer("<fim_prefix>a<fim_suffix>ý<fim_middle>").input_ids == [253, 97, 254, *"ý".encode(), 255]

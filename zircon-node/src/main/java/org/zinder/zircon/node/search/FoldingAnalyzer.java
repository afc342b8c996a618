package org.zinder.zircon.node.search;

import java.io.IOException;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.ar.ArabicNormalizationFilter;
import org.apache.lucene.analysis.ar.ArabicStemFilter;
import org.apache.lucene.analysis.cjk.CJKBigramFilter;
import org.apache.lucene.analysis.fa.PersianNormalizationFilter;
import org.apache.lucene.analysis.icu.ICUFoldingFilter;
import org.apache.lucene.analysis.icu.segmentation.DefaultICUTokenizerConfig;
import org.apache.lucene.analysis.icu.segmentation.ICUTokenizer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.zinder.zircon.core.collection.TermAnalyzer;

/**
 * One analysis for all languages: ICU's word boundaries and folding, Arabic and Persian letter variants, Arabic
 * affixes, and character pairs for Chinese, Japanese and Korean. Published indexes hold its terms, so a change to it is
 * a change of the collection format. Thread-safe.
 */
public final class FoldingAnalyzer implements TermAnalyzer {
    public static final FoldingAnalyzer INSTANCE = new FoldingAnalyzer();

    private static final int MAX_TERM_LENGTH = 64;
    private static final int CJK_SCRIPTS =
            CJKBigramFilter.HAN | CJKBigramFilter.HIRAGANA | CJKBigramFilter.KATAKANA | CJKBigramFilter.HANGUL;

    /** ICU keeps {@code annual_report.pdf} as one word, which suits prose and not paths. */
    private static final Pattern SEPARATORS = Pattern.compile("[\\p{P}\\p{S}\\p{Cc}]");

    /** Apostrophes, and invisible characters such as the Persian half space. People type words with or without them. */
    private static final Pattern JOINERS = Pattern.compile("['’‘`ʼʻʾʿ\\p{Cf}]");

    private final Analyzer indexAnalyzer = createAnalyzer(true);
    private final Analyzer queryAnalyzer = createAnalyzer(false);

    private FoldingAnalyzer() {}

    @Override
    public Set<String> extractIndexTerms(String text) {
        String joinedText = JOINERS.matcher(text).replaceAll("");
        Set<String> terms = new HashSet<>(extractTerms(indexAnalyzer, joinedText));
        if (joinedText.length() < text.length()) {
            terms.addAll(extractTerms(indexAnalyzer, JOINERS.matcher(text).replaceAll(" ")));
        }
        return terms;
    }

    @Override
    public List<String> extractQueryTerms(String text) {
        return extractTerms(queryAnalyzer, JOINERS.matcher(text).replaceAll(""));
    }

    private static List<String> extractTerms(Analyzer analyzer, String text) {
        String words = SEPARATORS
                .matcher(Normalizer.normalize(text, Normalizer.Form.NFKC))
                .replaceAll(" ");
        List<String> terms = new ArrayList<>();
        try (TokenStream tokens = analyzer.tokenStream("", words)) {
            CharTermAttribute term = tokens.addAttribute(CharTermAttribute.class);
            tokens.reset();
            while (tokens.incrementToken()) {
                if (!term.isEmpty()) {
                    terms.add(new String(term.buffer(), 0, Math.min(term.length(), MAX_TERM_LENGTH)));
                }
            }
            tokens.end();
        } catch (IOException e) {
            throw new IllegalStateException("reading a string cannot fail", e);
        }
        return terms;
    }

    /** An index also has single CJK characters, so that a query of one character matches. */
    private static Analyzer createAnalyzer(boolean emitsUnigrams) {
        return new Analyzer() {
            @Override
            protected TokenStreamComponents createComponents(String fieldName) {
                Tokenizer tokenizer = new ICUTokenizer(new DefaultICUTokenizerConfig(false, true));
                TokenStream folded =
                        new PersianNormalizationFilter(new ArabicNormalizationFilter(new ICUFoldingFilter(tokenizer)));
                return new TokenStreamComponents(
                        tokenizer, new CJKBigramFilter(new ArabicStemFilter(folded), CJK_SCRIPTS, emitsUnigrams));
            }
        };
    }
}
